package dev.skald.core.routing;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the answers that one loop holds while their client's other shards are still to answer.
 *
 * <p>An answer that doesn't fit is dropped only if a repeat can make up for it. The others are kept
 * beyond the limit, so the gateway asks for few of them at a time, only as far as it has {@link
 * #reservations}, and for none while it is {@link #full}.
 */
final class HeldAnswers {
  /** An answer this short takes no more than its request did. */
  private static final int SHORT = 1024;

  static final String NO_ROOM = "this node has no room for the answer; repeat the request";
  private static final Response NOT_READ = Response.problem(ResultCode.BUSY, NO_ROOM);
  private static final Response MAY_HAVE_WRITTEN = Response.problem(ResultCode.UNKNOWN, NO_ROOM);

  /** The expected size of a handler's answers falls by one part in this many with a smaller one. */
  private static final int DECAY = 64;

  final Reservations reservations;
  private final Catalog catalog;
  private final long limit;

  /** The largest recent answer of each handler. Null stands for those that this build lacks. */
  private final IdentityHashMap<@Nullable Handler, Integer> largest = new IdentityHashMap<>();

  private long bytes;

  HeldAnswers(Catalog catalog, Settings settings) {
    this.catalog = catalog;
    // The checkpoint size stands in for a replica's share of the node's memory.
    limit = Math.clamp(2L * settings.checkpointBytes(), 8 << 20, 64 << 20);
    reservations = new Reservations(limit);
  }

  boolean full() {
    return bytes > limit;
  }

  /** Whether one shard's requests may bring results that {@link #hold} can't drop. */
  boolean mayExceedLimit(List<Request> requests) {
    return toKeep(requests).stream()
        .anyMatch(i -> kindOf((Request.Invoke) requests.get(i)) != Handler.Kind.EVENT);
  }

  /**
   * What one shard's answers will probably take. A handler that has yet to answer may give the most
   * that any can. A shard limits its answers itself, so a batch on its own need never wait.
   */
  long expectedBytes(List<Request> requests) {
    long expected = 0;
    for (Request request : requests) {
      if (request instanceof Request.Invoke call && kindOf(call) != Handler.Kind.EVENT) {
        expected += largest.getOrDefault(handlerOf(call), Request.MAX_BODY);
      }
    }
    return Math.min(expected, limit / FanOutLimiter.PLACES);
  }

  /** Such answers need no room, so their requests need not wait for what others have reserved. */
  boolean expectsShortAnswers(List<Request> requests) {
    return expectedBytes(requests)
        < Math.min((long) SHORT * requests.size(), limit / FanOutLimiter.PLACES);
  }

  void learn(List<Request> requests, List<Response> answers) {
    for (int i = 0; i < requests.size(); i++) {
      Response answer = answers.get(i);
      if (requests.get(i) instanceof Request.Invoke call
          && answer.code() != ResultCode.BUSY
          && answer.code() != ResultCode.UNKNOWN) {
        largest.merge(
            handlerOf(call),
            answer.body().length,
            (old, size) -> Math.max(size, old - old / DECAY));
      }
    }
  }

  /**
   * Gives what to hold of one shard's answers. Those that follow a dropped one for the same object
   * are dropped too, so that their client repeats them in order.
   *
   * @param first whether they begin with the client's first, which is kept so that repeats get on
   */
  List<Response> hold(List<Request> requests, List<Response> answers, boolean first) {
    long size = sizeOf(answers);
    if (bytes + size <= limit) {
      bytes += size;
      return answers;
    }
    BitSet kept = toKeep(requests);
    Set<Address> cutShort = new HashSet<>();
    List<Response> held = new ArrayList<>(answers.size());
    for (int i = 0; i < answers.size(); i++) {
      Request request = requests.get(i);
      Response answer = answers.get(i);
      Address object = request instanceof Request.Invoke call ? call.address() : null;
      int length = answer.body().length;
      boolean fits = (first && i == 0) || kept.get(i) || length <= SHORT || bytes + length <= limit;
      if (answer.code() != ResultCode.BUSY && (!fits || cutShort.contains(object))) {
        answer = request.writes() ? MAY_HAVE_WRITTEN : NOT_READ;
        if (object != null) {
          cutShort.add(object);
        }
      }
      bytes += answer.body().length;
      held.add(answer);
    }
    return held;
  }

  void release(long heldBytes) {
    bytes -= heldBytes;
  }

  static long sizeOf(List<Response> answers) {
    long size = 0;
    for (Response answer : answers) {
      size += answer.body().length;
    }
    return size;
  }

  /**
   * The positions of each object's calls, up to the last that can't be repeated. That is a call
   * without a key which either writes, or would see a later write.
   */
  private BitSet toKeep(List<Request> requests) {
    BitSet kept = new BitSet();
    if (requests.stream().allMatch(Request::repeatable)) {
      return kept;
    }
    Set<Address> written = new HashSet<>();
    Set<Address> unrepeatable = new HashSet<>();
    for (int i = requests.size() - 1; i >= 0; i--) {
      if (requests.get(i) instanceof Request.Invoke call) {
        if (kindOf(call) != Handler.Kind.QUERY) {
          written.add(call.address());
        }
        if (!call.repeatable() && written.contains(call.address())) {
          unrepeatable.add(call.address());
        }
        kept.set(i, unrepeatable.contains(call.address()));
      }
    }
    return kept;
  }

  /** What this build doesn't know may, at its leader, both write and give a result. */
  private Handler.Kind kindOf(Request.Invoke call) {
    Handler handler = handlerOf(call);
    return handler == null ? Handler.Kind.COMMAND : handler.kind();
  }

  private @Nullable Handler handlerOf(Request.Invoke call) {
    ObjectModel model = catalog.object(call.address().type());
    return model == null ? null : model.handler(call.handler());
  }
}
