package dev.skald.verify.load;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.ReminderSeen;
import dev.skald.verify.history.Entry.Timed;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The load other than checkouts and probes. */
public final class Jobs {
  /** More stock or money than any run can use. */
  public static final long AMPLE = 1_000_000_000_000L;

  private static final int BULK = 500;
  private static final int BULK_WIDTH = 32;

  private Jobs() {}

  /** Gives ample money and stock to the first so many wallets and items. */
  public static void supply(Engine engine, int customers, int items) {
    callEach(engine, Calls.Kind.RESTOCK, 0, items, AMPLE);
    callEach(engine, Calls.Kind.DEPOSIT, 0, customers, AMPLE);
  }

  /** Makes one call to each of {@code count} keys, and returns once all are acknowledged. */
  public static void callEach(Engine engine, Calls.Kind kind, int from, int count, long value) {
    engine.runAll(
        Math.ceilDiv(count, BULK),
        BULK_WIDTH,
        batch -> {
          int[] keys =
              IntStream.range(from + batch * BULK, from + Math.min(count, (batch + 1) * BULK))
                  .toArray();
          return (lane, intended, done) -> {
            Calls plan = new Calls("setup", kind, keys, value, "", intended, 0);
            new CallsRun(lane, plan, Long.MAX_VALUE, done).start();
          };
        });
  }

  /** A batch of events. One batch in ten gives up at the first 429, to test that it's final. */
  public static Job events(String label, Keys viewers, int batchSize, double forwardShare) {
    return (lane, intended, done) -> {
      int[] keys = new int[batchSize];
      Arrays.setAll(keys, i -> viewers.next(lane.random));
      Calls.Kind kind = lane.chance(forwardShare) ? Calls.Kind.FORWARD : Calls.Kind.EVENT;
      Calls plan = new Calls(label, kind, keys, 0, "", intended, 0);
      new CallsRun(lane, plan, lane.chance(0.1) ? 0 : 10_000_000, done).start();
    };
  }

  /** A batch of keyed deposits, which are events on the same objects that checkouts use. */
  public static Job deposits(String label, Keys wallets, int batchSize) {
    return (lane, intended, done) -> {
      int[] keys = new int[batchSize];
      Arrays.setAll(keys, i -> wallets.next(lane.random));
      Calls plan = new Calls(label, Calls.Kind.DEPOSIT, keys, 1, "", intended, 0);
      new CallsRun(lane, plan, 10_000_000, done).start();
    };
  }

  /**
   * Sets a reminder for a new customer each time, due within {@code withinMillis}.
   *
   * @param sharedClock whether the cluster reads this machine's clock. If so, each reminder is also
   *     read just before it is due.
   */
  public static Job reminders(int withinMillis, boolean sharedClock) {
    AtomicInteger sleepers = new AtomicInteger();
    return (lane, intended, done) -> {
      int sleeper = sleepers.getAndIncrement();
      long dueAt = System.currentTimeMillis() + lane.random.nextInt(withinMillis);
      Calls plan =
          new Calls("reminder", Calls.Kind.REMIND, new int[] {sleeper}, dueAt, "", intended, 0);
      Runnable then = sharedClock ? () -> peek(sleeper, dueAt).start(lane, intended, done) : done;
      new CallsRun(lane, plan, 0, then).start();
    };
  }

  /** Reads a reminder shortly before it is due, and records it if it has fired. */
  public static Job peek(int sleeper, long dueAt) {
    return (lane, intended, done) -> {
      long lead = lane.random.nextInt(10, 200);
      Call read = Call.get(Names.customerPath(lane.names.sleeper(sleeper)));
      Consumer<Answer> then =
          answer -> {
            if (answer.json().at("/state/remindersFired").asLong(0) > 0) {
              lane.record(new ReminderSeen(sleeper, dueAt, System.currentTimeMillis()));
            }
            done.run();
          };
      lane.after(1000 * (dueAt - lead - System.currentTimeMillis()), () -> lane.send(read, then));
    };
  }

  /** One timed GET, whose answer must be {@code plausible}. */
  public static Job reads(
      String label, Function<RandomGenerator, Call> reads, Predicate<JsonNode> plausible) {
    return (lane, intended, done) -> {
      Call read = reads.apply(lane.random);
      lane.send(
          read,
          answer -> {
            lane.record(new Timed(label, intended, lane.now(), answer.status() == 200));
            if (!answer.passing() && (answer.status() != 200 || !plausible.test(answer.json()))) {
              lane.surprise(read, answer);
            }
            done.run();
          });
    };
  }
}
