package dev.skald.verify.load;

import dev.skald.verify.http.Call;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Requests that are there only to make trouble. Each is sent once, and stays out of the audit. */
public final class Pestering implements Job {
  private final IntFunction<Call> calls;
  private final AtomicInteger sent = new AtomicInteger();
  private final Map<Integer, Integer> statuses = new ConcurrentHashMap<>();

  /** {@code calls} is given each request's number, from 0. */
  public Pestering(IntFunction<Call> calls) {
    this.calls = calls;
  }

  @Override
  public void start(Lane lane, long intended, Runnable done) {
    lane.send(
        calls.apply(sent.getAndIncrement()),
        answer -> {
          statuses.merge(answer.status(), 1, Integer::sum);
          done.run();
        });
  }

  /** How many have been answered with each status. */
  public Map<Integer, Integer> statuses() {
    return new TreeMap<>(statuses);
  }
}
