package dev.skald.core.routing;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;

/** Bounds the answers that one loop holds while their client's other shards are still to answer. */
final class HeldAnswers {
  /** An answer this short takes no more than its request did. */
  private static final int SHORT = 1024;

  private static final String NO_ROOM = "this node has no room for the answer; repeat the request";
  private static final Response NOT_READ = Response.problem(ResultCode.BUSY, NO_ROOM);
  private static final Response MAY_HAVE_WRITTEN = Response.problem(ResultCode.UNKNOWN, NO_ROOM);

  private final long limit;
  private long bytes;

  HeldAnswers(Settings settings) {
    // The checkpoint size stands in for a replica's share of the node's memory.
    limit = Math.clamp(2L * settings.checkpointBytes(), 8 << 20, 64 << 20);
  }

  /** Gives what to hold. A client's {@code first} answer always fits, so that repeats get on. */
  Response hold(Request request, Response answer, boolean first) {
    int size = answer.body().length;
    boolean fits = first || size <= SHORT || bytes + size <= limit;
    Response held = fits ? answer : request.writes() ? MAY_HAVE_WRITTEN : NOT_READ;
    bytes += held.body().length;
    return held;
  }

  void release(long heldBytes) {
    bytes -= heldBytes;
  }
}
