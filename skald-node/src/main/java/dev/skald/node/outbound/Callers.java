package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.scheduler.Load;
import dev.skald.node.loop.Reactor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Chooses the loop that makes each of a node's outside calls. Every saga waits for the loops with
 * shards, so one that has many calls open passes them to a client loop that has time to spare. See
 * journal/calls-from-client-loops.md.
 *
 * <p>Calls on HTTP/1.1 would fill that loop. They are passed on only to even the loops out, as when
 * one leads a dead node's shard beside its own. See journal/a-death-at-the-peak.md.
 */
public final class Callers {
  /** With fewer open, a call would lose more by waking another thread twice. */
  static final int FEW = 32;

  /** A client loop that is busier than this would delay calls, as in a flood of requests. */
  private static final double BUSIEST = 0.75;

  /** A loop that has this much {@linkplain Load#room room} has no need of evening out. */
  private static final double ENOUGH_ROOM = 0.3;

  /** A loop passes all its calls to one with this much more room, and below that in proportion. */
  private static final double DIFFERENCE_TO_PASS_ALL = 0.2;

  /** Client loops get one in so many of the node's connections. */
  private static final int CONNECTION_PARTS = 16;

  /** The services whose latest connection was on HTTP/2. */
  private final Set<String> multiplexing = ConcurrentHashMap.newKeySet();

  private final List<HttpCaller> callers = new ArrayList<>();
  private final int shardLoops;
  private final IntFunction<Load> loads;

  /**
   * @param shardLoops how many of the first {@code loops} hold shards
   * @param connections the most for the whole node, and so is {@code answerBytes}
   */
  public Callers(
      List<Reactor> loops,
      int shardLoops,
      IntFunction<Load> loads,
      int connections,
      long answerBytes,
      Path folder) {
    this.loads = loads;
    this.shardLoops = shardLoops;
    int clientLoops = loops.size() - shardLoops;
    int forClientLoops = clientLoops == 0 ? 0 : connections / CONNECTION_PARTS;
    for (Reactor loop : loops) {
      int most =
          callers.size() < shardLoops
              ? Math.ceilDiv(connections - forClientLoops, shardLoops)
              : Math.ceilDiv(forClientLoops, clientLoops);
      HttpCaller caller = new HttpCaller(loop, most, answerBytes / loops.size(), folder);
      caller.noteMultiplexingIn(multiplexing);
      callers.add(caller);
    }
  }

  public Sender of(int loop) {
    int clientLoops = callers.size() - shardLoops;
    return new Sender(
        callers.get(loop), callers.get(clientLoops == 0 ? loop : shardLoops + loop % clientLoops));
  }

  /** Sends the requests of one loop. Any thread may use it. */
  public final class Sender {
    private final HttpCaller own;
    private final HttpCaller other;
    private final AtomicInteger open = new AtomicInteger();

    private Sender(HttpCaller own, HttpCaller other) {
      this.own = own;
      this.other = other;
    }

    /**
     * Safe in the application's code, which may be abandoned. The stage completes on this loop.
     *
     * @param sendBy the last moment at which it may leave, by {@link System#nanoTime} in
     *     milliseconds
     */
    public CompletionStage<Http.Response> send(
        Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
      HttpCaller caller = open.incrementAndGet() > FEW ? choose(service) : own;
      CompletionStage<Http.Response> answer =
          caller.send(service, request, timeoutMillis, sendBy, own.loop);
      var unused = answer.whenComplete((response, failure) -> open.decrementAndGet());
      return answer;
    }

    private HttpCaller choose(Service<?> service) {
      if (multiplexing.contains(service.name())
          && other.loop.busy() < BUSIEST
          && !other.isShortOfConnections()) {
        return other;
      }
      double room = roomOf(own);
      if (room >= ENOUGH_ROOM) {
        return own;
      }
      HttpCaller roomiest = own;
      double most = room;
      for (HttpCaller caller : callers) {
        if (roomOf(caller) > most && !caller.isShortOfConnections()) {
          most = roomOf(caller);
          roomiest = caller;
        }
      }
      // Loads show late, so passing all calls or none would swamp each loop in turn.
      double share = (Math.min(most, ENOUGH_ROOM) - room) / DIFFERENCE_TO_PASS_ALL;
      return ThreadLocalRandom.current().nextDouble() < share ? roomiest : own;
    }
  }

  private double roomOf(HttpCaller caller) {
    return loads.apply(caller.loop.index()).room();
  }
}
