package dev.skald.core.context;

import dev.skald.core.model.Address;
import dev.skald.core.request.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The requests and blocking code that have outlived their attempts on this node, and may yet reach
 * a service. They outlive leaders and shards too. Blocking code has no sure end, so its node keeps
 * reporting it to whichever now leads its call. Any thread may use it.
 */
public final class LingeringWork {
  private static final long REPORT_MILLIS = 1000;

  /** How long another node's report is believed. */
  private static final long BELIEVED_MILLIS = 5000;

  private record Entry(
      Address owner, String key, BooleanSupplier isOpen, BooleanSupplier isBlocked) {}

  private final List<Entry> entries = new ArrayList<>();

  /** When each call's code was last reported to be running on another node, by the call's key. */
  private final Map<String, Long> heardAt = new HashMap<>();

  private long nextReportAt = Long.MIN_VALUE;

  /**
   * Notes work of the call with that idempotency key. Any thread may ask {@code isOpen}, and {@code
   * isBlocked}, which says whether some of it is blocking code.
   */
  public synchronized void add(
      Address owner, String key, BooleanSupplier isOpen, BooleanSupplier isBlocked) {
    entries.add(new Entry(owner, key, isOpen, isBlocked));
  }

  public synchronized boolean isOpen(String key) {
    return heardAt.containsKey(key)
        || entries.stream().anyMatch(each -> each.key.equals(key) && each.isOpen.getAsBoolean());
  }

  /** The reports that this node should send now, if any. */
  public synchronized List<Request> dueReports(int node, long now) {
    if (entries.isEmpty() || now < nextReportAt) {
      return List.of();
    }
    nextReportAt = now + REPORT_MILLIS;
    return entries.stream()
        .filter(each -> each.isBlocked.getAsBoolean())
        .<Request>map(each -> new Request.StillRunning(each.owner, each.key, node))
        .distinct()
        .toList();
  }

  public synchronized void heardOf(String key, long now) {
    heardAt.put(key, now);
  }

  public synchronized void forgetEnded(long now) {
    entries.removeIf(each -> !each.isOpen.getAsBoolean());
    heardAt.values().removeIf(at -> now - at > BELIEVED_MILLIS);
  }
}
