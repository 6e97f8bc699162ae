package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.node.loop.Reactor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Chooses the loop that makes each of a node's outside calls. A loop with shards makes its own
 * while it has few open. Otherwise a loop without shards does, since every saga waits for the
 * former. See journal/calls-from-client-loops.md.
 */
public final class Callers {
  /** Below this, a call would lose more by waking another thread twice. */
  static final int FEW = 32;

  private final List<Reactor> loops;
  private final int shardLoops;
  private final int few;
  private final List<HttpCaller> callers = new ArrayList<>();

  /**
   * @param shardLoops how many of the first {@code loops} hold shards
   * @param connections the most for the whole node, and so is {@code answerBytes}
   */
  public Callers(
      List<Reactor> loops, int shardLoops, int connections, long answerBytes, Path folder) {
    this.loops = loops;
    this.shardLoops = shardLoops;
    int helpers = loops.size() - shardLoops;
    int equalPart = Math.ceilDiv(connections, loops.size());
    int own = helpers == 0 ? equalPart : Math.ceilDiv(equalPart, 4);
    few = Math.min(FEW, own);
    for (Reactor loop : loops) {
      int most = callers.size() < shardLoops ? own : (connections - own * shardLoops) / helpers;
      callers.add(new HttpCaller(loop, Math.max(1, most), answerBytes / loops.size(), folder));
    }
  }

  public Sender of(int loop) {
    return new Sender(loop);
  }

  /** Sends the requests of one loop. Any thread may use it. */
  public final class Sender {
    private final int index;
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger turn = new AtomicInteger();

    private Sender(int index) {
      this.index = index;
    }

    /** As {@link HttpCaller#send}. The stage completes on this loop. */
    public CompletionStage<Http.Response> send(
        Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
      int helpers = loops.size() - shardLoops;
      int maker =
          open.incrementAndGet() <= few || helpers == 0
              ? index
              : shardLoops + Math.floorMod(turn.incrementAndGet() / FEW, helpers);
      CompletionStage<Http.Response> answer =
          callers.get(maker).send(service, request, timeoutMillis, sendBy, loops.get(index));
      var unused = answer.whenComplete((response, failure) -> open.decrementAndGet());
      return answer;
    }
  }
}
