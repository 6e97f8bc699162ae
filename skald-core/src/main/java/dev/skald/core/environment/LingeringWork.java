package dev.skald.core.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * The requests and blocking code that may outlive their attempts on this node, and yet reach a
 * service. They outlive leaders and shards too. Calls are known by their idempotency keys. Any
 * thread may use it.
 */
public final class LingeringWork {
  private record Entry(String key, BooleanSupplier isOpen) {}

  private final List<Entry> entries = new ArrayList<>();

  /** How many threads are in each call's blocking code, whether or not its attempt has ended. */
  private final Map<String, Integer> threads = new ConcurrentHashMap<>();

  /** Notes work that has outlived its attempt. Any thread may ask {@code isOpen}. */
  public synchronized void add(String key, BooleanSupplier isOpen) {
    entries.add(new Entry(key, isOpen));
  }

  /** Whether anything of an attempt that has ended is still going on. */
  public synchronized boolean isOpen(String key) {
    return entries.stream().anyMatch(each -> each.key.equals(key) && each.isOpen.getAsBoolean());
  }

  public synchronized void forgetEnded() {
    entries.removeIf(each -> !each.isOpen.getAsBoolean());
  }

  /** Counts a call's blocking code while it runs. */
  public <T> Callable<T> counted(String key, Callable<T> work) {
    return () -> {
      threads.merge(key, 1, Integer::sum);
      try {
        return work.call();
      } finally {
        threads.computeIfPresent(key, (unused, count) -> count == 1 ? null : count - 1);
      }
    };
  }

  public boolean hasThreads(String key) {
    return threads.containsKey(key);
  }
}
