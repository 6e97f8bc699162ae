package dev.skald.verify.load;

import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Entry.Surprise;
import dev.skald.verify.history.HistoryWriter;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Pool;
import dev.skald.verify.http.Target;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** One thread's share of the load: its connections, its history file and its random numbers. */
public final class Lane {
  private static final int PICKS = 8;

  final Engine engine;
  final Names names;
  final SplittableRandom random;
  private final EventLoop loop;
  private final HistoryWriter history;
  private final List<Pool> pools = new CopyOnWriteArrayList<>();

  Lane(Engine engine, EventLoop loop, HistoryWriter history, long seed) {
    this.engine = engine;
    this.names = engine.names();
    this.loop = loop;
    this.history = history;
    this.random = new SplittableRandom(seed);
  }

  void reach(Target target, URI node, int connections) {
    pools.add(new Pool(loop, target, node, connections));
  }

  /** Sends through a node that a load balancer would choose. */
  void send(Call call, Consumer<Answer> then) {
    send(engine.balancer.pick(random), call, then);
  }

  /** A node that a load balancer would choose, or failing that the next, but none of these. */
  int pickBut(IntPredicate avoided) {
    int node = engine.balancer.pick(random);
    for (int tries = 1; tries < PICKS && avoided.test(node); tries++) {
      node = engine.balancer.pick(random);
    }
    return avoided.test(node) ? (node + 1) % nodes() : node;
  }

  void send(int node, Call call, Consumer<Answer> then) {
    pools
        .get(node)
        .send(
            call,
            answer -> {
              if (answer.passing()) {
                engine.failed(this, answer.status());
              }
              if (answer.status() <= 0) {
                engine.balancer.suspect(node);
              } else {
                engine.balancer.heard(node);
              }
              if (answer.status() == 429 && answer.retryAfterSeconds() <= 0) {
                surprise(call, "429 without Retry-After");
              }
              guarded(() -> then.accept(answer));
            });
  }

  void abandon(int node) {
    execute(() -> pools.get(node).abandon());
  }

  int nodes() {
    return engine.balancer.nodes();
  }

  boolean crowded() {
    for (Pool pool : pools) {
      if (pool.crowded()) {
        return true;
      }
    }
    return false;
  }

  void execute(Runnable task) {
    loop.execute(() -> guarded(task));
  }

  void after(long micros, Runnable task) {
    loop.schedule(() -> guarded(task), micros, TimeUnit.MICROSECONDS);
  }

  /** Runs {@code task} after a jittered back-off, and no sooner than the server asked. */
  void retry(int failures, int retryAfterSeconds, Runnable task) {
    long ceiling = Math.min(1_000_000, 25_000L << Math.min(failures, 6));
    after(retryAfterSeconds * 1_000_000L + random.nextLong(ceiling / 2, ceiling), task);
  }

  boolean chance(double share) {
    return random.nextDouble() < share;
  }

  long now() {
    return engine.now();
  }

  void record(Entry entry) {
    history.add(entry);
  }

  void surprise(Call call, Object answer) {
    record(new Surprise(now(), call.method() + " " + call.path(), answer.toString()));
  }

  void close() {
    loop.submit(history::close).syncUninterruptibly();
  }

  /** A fault in the driver ends the run, rather than passing for one in the cluster. */
  private void guarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      engine.fail(e);
    }
  }
}
