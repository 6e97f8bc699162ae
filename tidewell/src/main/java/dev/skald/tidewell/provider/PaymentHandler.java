package dev.skald.tidewell.provider;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import java.math.BigInteger;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each charge and refund through the current {@link Behaviour} to the {@link Ledger}. */
final class PaymentHandler {
  static final int RETRY_AFTER_SECONDS = 1;
  private static final int MAX_KEY_LENGTH = 2048;

  /** The body of {@code GET /admin/summary}. */
  record Summary(
      long calls,
      long charges,
      long declines,
      long refunds,
      BigInteger netAmount,
      long badCalls,
      long throttled,
      long earlyRetries,
      long pending,
      long startMillis,
      int[] callsPerSecond,
      int[] peakPerSecond,
      int[] failedRetriesPerSecond) {}

  private final Ledger ledger = new Ledger();
  private final Traffic traffic = new Traffic();
  private volatile Behaviour behaviour = Behaviour.PERFECT;

  void set(Behaviour next) {
    behaviour = next;
  }

  Behaviour behaviour() {
    return behaviour;
  }

  Ledger ledger() {
    return ledger;
  }

  Summary summary() {
    Traffic.Counts counts = traffic.counts(); // First, so that "none pending" covers the totals.
    Ledger.Totals totals = ledger.totals();
    return new Summary(
        counts.calls(),
        totals.charges(),
        totals.declines(),
        totals.refunds(),
        totals.netAmount(),
        counts.badCalls(),
        counts.throttled(),
        counts.earlyRetries(),
        counts.pending(),
        traffic.startMillis(),
        counts.callsPerSecond(),
        counts.peakPerSecond(),
        counts.failedRetriesPerSecond());
  }

  /** Calls {@code reply} once, now or later on {@code loop}. */
  void call(
      @Nullable String key,
      ClientJson<? extends Payment> json,
      byte[] body,
      ScheduledExecutorService loop,
      Consumer<Answer> reply) {
    traffic.arrived();
    Consumer<Answer> finish = finishing(reply);
    if (key == null || key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      finish.accept(Answer.problem(400, "An Idempotency-Key of 1 to 2,048 characters is required"));
      return;
    }
    Ledger.Entry entry;
    try {
      entry = ledger.entry(key, json.read(body));
    } catch (BadJsonException e) {
      finish.accept(Answer.problem(400, String.valueOf(e.getMessage())));
      return;
    }
    if (entry == null) {
      finish.accept(Answer.KEY_REUSED);
      return;
    }
    if (ledger.isEarly(entry, traffic.now())) {
      traffic.cameEarly();
    }
    attempt(entry, loop, ledger.countCall(entry) > 1 ? countingFailure(reply) : reply);
  }

  private Consumer<Answer> countingFailure(Consumer<Answer> reply) {
    return answer -> {
      if (answer.settlesNothing()) {
        traffic.retryFailed();
      }
      reply.accept(answer);
    };
  }

  /** Wraps a reply that ends the call. */
  private Consumer<Answer> finishing(Consumer<Answer> reply) {
    return answer -> {
      traffic.finished(answer.status());
      reply.accept(answer);
    };
  }

  private void attempt(Ledger.Entry entry, ScheduledExecutorService loop, Consumer<Answer> reply) {
    Consumer<Answer> finish = finishing(reply);
    Behaviour now = behaviour;
    if (now.maxPerSecond() > 0 && !traffic.admit(now.maxPerSecond())) {
      ledger.askToWait(entry, traffic.now() + RETRY_AFTER_SECONDS * 1000L);
      finish.accept(Answer.TOO_MANY);
    } else if (happens(now.lateShare())) {
      reply.accept(Answer.DROP);
      after(
          (long) (now.lateMs() * 1e6),
          loop,
          () -> takeIn(entry, now, loop, unheard -> traffic.finished(unheard.status())));
    } else {
      long arrival = System.nanoTime();
      takeIn(
          entry,
          now,
          loop,
          answer -> {
            ledger.held(entry, System.nanoTime() - arrival);
            finish.accept(answer);
          });
    }
  }

  private void takeIn(
      Ledger.Entry entry, Behaviour now, ScheduledExecutorService loop, Consumer<Answer> reply) {
    long latency = now.drawLatencyNanos(ThreadLocalRandom.current());
    if (happens(now.failBeforeShare())) {
      after(latency, loop, () -> reply.accept(Answer.FAILED));
    } else if (happens(now.conflictShare()) || !ledger.begin(entry)) {
      reply.accept(Answer.IN_PROGRESS);
    } else {
      after(latency, loop, () -> reply.accept(settle(entry, now)));
    }
  }

  private Answer settle(Ledger.Entry entry, Behaviour now) {
    Answer answer = ledger.settle(entry, happens(now.declineShare()));
    if (happens(now.failAfterShare())) {
      return Answer.FAILED;
    }
    return happens(now.lostReplyShare()) ? Answer.DROP : answer;
  }

  private static void after(long nanos, ScheduledExecutorService loop, Runnable task) {
    if (nanos == 0) {
      task.run();
    } else {
      loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
    }
  }

  private static boolean happens(double share) {
    return share > 0 && ThreadLocalRandom.current().nextDouble() < share;
  }
}
