package dev.skald.testkit.cluster;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.host.Worker;
import dev.skald.core.port.Loop;
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.SideJob;
import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One event loop of one run of a node's process. */
final class SimLoop implements Loop {
  /** What a round costs when the worker asks for another, so that time moves while it spins. */
  private static final long BUSY_MICROS = 50;

  /** The default time-out and two of the watchdog's looks, which is less than an election takes. */
  private static final long WATCHDOG_MILLIS = 600;

  /** On a starved machine it takes longer, and another replica meets the same handler. */
  private static final long SLOW_WATCHDOG_MILLIS = 1000;

  private static final long SAMPLE_MICROS = 200_000;

  private final Cluster cluster;
  private final Node node;
  private final Timeline time;
  private final RandomGenerator random;
  private long originNanos;
  private final int wakeMicros;
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private final Runnable round = this::round;

  /** The longest that a handler takes. Some loops are slow enough to run out of time in a round. */
  private final int handlerMicros;

  /** The peers that this round has written to. */
  private final BitSet writtenTo = new BitSet();

  private final BitSet readFrom = new BitSet();

  private long busyUntilMicros;

  /** What has been spent beyond whole microseconds. */
  private double spareMicros;

  private double spentMicros;

  // What had been spent at the last sample, and the share of the time before it.
  private double sampledSpentMicros;
  private long sampledAtMicros;
  private double busyShare;

  private @Nullable Worker worker;
  private boolean roundDue;
  private boolean hung;
  private boolean inUserCode;

  SimLoop(Cluster cluster, Node node, long originNanos, RandomGenerator random) {
    this.cluster = cluster;
    this.node = node;
    this.time = cluster.time();
    this.random = random;
    this.originNanos = originNanos;
    // Some loops take each event alone, and others find several waiting when they wake.
    wakeMicros = random.nextBoolean() ? 0 : random.nextInt(400);
    handlerMicros = cluster.layout().slowHandlers() ? 2 << random.nextInt(8, 14) : 0;
  }

  void start(Worker worker) {
    this.worker = worker;
    execute(worker::start);
  }

  void kill() {
    worker = null;
    inbox.clear();
  }

  /** Takes that much off its monotonic clock. */
  void loseTime(long millis) {
    originNanos -= millis * 1_000_000;
  }

  /** Runs what piled up during a pause. */
  void resume() {
    wake(0);
  }

  /** Takes an event that has arrived from outside the loop. */
  void take(Runnable event) {
    if (worker != null) {
      inbox.add(event);
      if (wakeMicros == 0 && !roundDue && leadMicros() == 0) {
        round();
      } else {
        wake(wakeMicros);
      }
    }
  }

  private void wake(long delayMicros) {
    if (!roundDue) {
      roundDue = true;
      time.afterMicros(Math.max(delayMicros, leadMicros()), round);
    }
  }

  private void round() {
    Worker current = worker;
    if (current == null || hung || node.paused()) {
      roundDue = false;
      return;
    }
    roundDue = true;
    writtenTo.clear();
    readFrom.clear();
    spend(node.costs().round());
    for (int waiting = inbox.size(); waiting > 0 && worker != null; waiting--) {
      inbox.remove().run();
    }
    boolean more = worker != null && work(current);
    roundDue = false;
    if (more || !inbox.isEmpty()) {
      wake(more ? BUSY_MICROS : 1);
    }
  }

  private boolean work(Worker current) {
    try {
      if (handlerMicros > 0 || node.costs().turn() > 0) { // As a busy loop does.
        current.sendOutputs();
      }
      return current.work();
    } catch (Hang e) {
      hung = true;
      long millis = handlerMicros > 0 ? SLOW_WATCHDOG_MILLIS : WATCHDOG_MILLIS;
      node.noteStandstill(millis);
      cluster.trace().note(() -> node + " hangs in a handler");
      time.afterMillis(
          millis,
          () -> {
            hung = false;
            if (worker != null) {
              inbox.addFirst(
                  () -> {
                    Runnable returned = current.abandonTurn();
                    if (e.returnsLate) {
                      schedule(WATCHDOG_MILLIS, returned);
                    }
                  });
              wake(0);
            }
          });
      return false;
    }
  }

  @Override
  public long nanos() {
    return originNanos + (time.micros() + leadMicros() + Delay.pendingMicros()) * 1000;
  }

  /** Keeps the loop busy for that long. */
  void spend(double micros) {
    if (micros > 0) {
      spareMicros += micros;
      spentMicros += micros;
      busyUntilMicros = Math.max(time.micros(), busyUntilMicros) + (long) spareMicros;
      spareMicros %= 1;
      time.runAheadTo(busyUntilMicros);
    }
  }

  @Override
  public long busyNanos() {
    return (long) (spentMicros * 1000);
  }

  /** Each loop stands for one core. */
  @Override
  public double coreShortage() {
    long elapsed = time.micros() - sampledAtMicros;
    if (elapsed >= SAMPLE_MICROS) {
      busyShare = (busyShare + Math.min(1, (spentMicros - sampledSpentMicros) / elapsed)) / 2;
      sampledAtMicros += elapsed;
      sampledSpentMicros = spentMicros;
    }
    return Math.pow(busyShare, cluster.layout().loops());
  }

  /** How far its work has taken this round beyond the rest of the world. */
  private long leadMicros() {
    return Math.max(0, busyUntilMicros - time.micros());
  }

  @Override
  public long elapsedMillis() {
    return millis() + time.skippedMillis();
  }

  @Override
  public long wallMillis() {
    return time.trueMillis() + node.clockError();
  }

  @Override
  public boolean checksReplays() {
    return cluster.checksReplays();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    inbox.add(task);
    wake(wakeMicros);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    time.afterMicros(Math.clamp(delayMillis, 0, Integer.MAX_VALUE) * 1000L + 1, () -> take(task));
  }

  /** Spends what it takes to read that frame. */
  void read(int from, byte[] frame) {
    Costs costs = node.costs();
    boolean shared = from == node.index() || readFrom.get(from);
    spend((shared ? 0 : costs.read()) + costs.kilobyte() * frame.length / 1000);
    readFrom.set(from);
  }

  @Override
  public void deliver(int origin, byte[] frame) {
    node.deliver(this, origin, frame);
  }

  @Override
  public void send(int to, byte[] frame) {
    if (to != node.index()) {
      Costs costs = node.costs();
      spend((writtenTo.get(to) ? 0 : costs.write()) + costs.kilobyte() * frame.length / 1000);
      cluster.network().writes += writtenTo.get(to) ? 0 : 1;
      writtenTo.set(to);
    }
    if (leadMicros() == 0) {
      cluster.network().send(node.index(), to, frame);
      return;
    }
    // It must not arrive before the time that it was sent at, by this loop's clocks.
    time.arriveAfterMicros(
        leadMicros(),
        () -> {
          if (worker != null) {
            cluster.network().send(node.index(), to, frame);
          }
        });
  }

  @Override
  public void enterUserCode() {
    if (inUserCode) {
      cluster.fail(new IllegalStateException("enterUserCode() was nested"));
    }
    inUserCode = true;
    MidTurn.on(node);
  }

  @Override
  public void exitUserCode() {
    inUserCode = false;
    MidTurn.on(null);
    if (handlerMicros > 0 && random.nextInt(4) == 0) {
      spend(random.nextInt(handlerMicros));
    }
    spend(node.costs().turn() + Delay.takeMicros());
    Hang.throwIfWanted();
  }

  @Override
  public void runAside(SideJob job) {
    time.afterMicros(leadMicros() + random.nextInt(50, 500), () -> take(() -> runNow(job)));
  }

  /**
   * It runs between two of the loop's events, and the time that it would take passes afterwards.
   */
  private void runNow(SideJob job) {
    job.run(Supplier::get);
    // Code that was found slow by chance mostly stays so, or this path would be little used.
    long micros = Delay.takeMicros() + (handlerMicros > 0 ? random.nextInt(60_000) : 0);
    try {
      Hang.throwIfWanted();
      time.afterMicros(micros, () -> take(() -> job.ended(micros * 1000)));
    } catch (Hang e) {
      cluster.trace().note(() -> node + " hangs in a handler, beside its loop");
      time.afterMillis(WATCHDOG_MILLIS, () -> take(() -> abandon(job, e)));
    }
  }

  private void abandon(SideJob job, Hang hang) {
    Address object = job.abandoned();
    Worker current = worker;
    if (hang.returnsLate && current != null) {
      schedule(WATCHDOG_MILLIS, () -> current.liftQuarantine(object));
    }
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    CompletableFuture<Http.Response> answer = limited(timeoutMillis);
    spend(2 * node.costs().request());
    if (millis() > sendBy) {
      execute(() -> answer.completeExceptionally(new NotSentException("it was held up", null)));
      return answer;
    }
    cluster
        .outside()
        .send(request)
        .whenComplete((response, failure) -> execute(() -> settle(answer, response, failure)));
    return answer;
  }

  @Override
  public <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis) {
    CompletableFuture<T> answer = limited(timeoutMillis);
    time.afterMicros(
        random.nextInt(100, 1000),
        () -> {
          if (worker != null) {
            try {
              T result = work.call();
              time.afterMicros(Delay.takeMicros(), () -> take(() -> answer.complete(result)));
            } catch (Exception e) {
              execute(() -> answer.completeExceptionally(e));
            }
          }
        });
    return answer;
  }

  private <T> CompletableFuture<T> limited(long timeoutMillis) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    time.afterMillis(
        timeoutMillis,
        () -> {
          if (!answer.isDone()) {
            take(() -> answer.completeExceptionally(new TimeoutException("no answer in time")));
          }
        });
    return answer;
  }

  private static <T> void settle(
      CompletableFuture<T> answer, T value, @Nullable Throwable failure) {
    if (failure == null) {
      answer.complete(value);
    } else {
      answer.completeExceptionally(failure);
    }
  }
}
