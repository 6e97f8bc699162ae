package dev.skald.core.context;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The requests and blocking code that have outlived their attempts on this node, and may yet reach
 * a service. They outlive leaders and shards too. Any thread may use it.
 */
public final class LingeringWork {
  private record Entry(String key, BooleanSupplier isOpen) {}

  private final List<Entry> entries = new ArrayList<>();

  /** Notes work of the call with that idempotency key. Any thread may ask {@code isOpen}. */
  public synchronized void add(String key, BooleanSupplier isOpen) {
    entries.add(new Entry(key, isOpen));
  }

  public synchronized boolean isOpen(String key) {
    return entries.stream().anyMatch(each -> each.key.equals(key) && each.isOpen.getAsBoolean());
  }

  public synchronized void forgetEnded() {
    entries.removeIf(each -> !each.isOpen.getAsBoolean());
  }
}
