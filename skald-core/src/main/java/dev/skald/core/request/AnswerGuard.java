package dev.skald.core.request;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.DamagedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Making an answer can fail only its request. A client repeats what gets no answer, so whatever
 * halted one node here would go on to halt the others.
 */
public final class AnswerGuard {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerGuard.class);

  /** The most JSON that one value is shown as. A page may end with two: a state, and an entry. */
  public static final int MAX_VALUE_BYTES = 15 << 20;

  /** The rest of a frame is for the problems that stand in for answers which did not fit. */
  private static final int MAX_GROUP_BYTES = Frames.MAX_BYTES - (512 << 10);

  private AnswerGuard() {}

  /** Gives the response, if it fits in a frame after so many bytes of its group's. */
  public static Response fitted(Request request, Response response, long bytesBefore) {
    int bytes = response.body().length;
    if (bytesBefore + bytes <= MAX_GROUP_BYTES || response.code().isTransient()) {
      return response;
    }
    // Any other error would say that the request had no effect.
    return Response.problem(
        request.writes()
            ? ResultCode.UNKNOWN
            : bytes > MAX_GROUP_BYTES ? ResultCode.FAILED : ResultCode.BUSY,
        "its answer has " + bytes + " bytes, for which there is no room");
  }

  /**
   * What to answer after that was thrown by code that changes nothing. Damage to a store is thrown
   * on, since its replica must be mended.
   */
  public static Response failed(Throwable bug) {
    if (bug instanceof DamagedException damaged) {
      throw damaged;
    }
    LOG.error("An answer met a bug in Skald; please report it", bug);
    return Response.problem(ResultCode.UNKNOWN, "the node could not make the answer; see its log");
  }
}
