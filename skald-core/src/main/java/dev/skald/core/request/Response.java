package dev.skald.core.request;

import dev.skald.model.json.ProblemDocument;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The answer to a request. Its body is JSON: a problem document unless it succeeded.
 *
 * @param typeHash for a handler's result, that of its type, by which the Java client checks it
 */
public record Response(ResultCode code, byte[] body, long typeHash) {
  /** Added to the status if a hash follows it. */
  private static final int HAS_TYPE_HASH = 1 << 10;

  /** The refusal of a request whose queue has no room for it. */
  public static final Response CROWDED =
      problem(ResultCode.BUSY, "the shard has more work than it can take");

  public static final Response LEADERLESS = problem(ResultCode.BUSY, "the shard has no leader");

  public Response(ResultCode code, byte[] body) {
    this(code, body, 0);
  }

  public static Response ok(byte[] body) {
    return new Response(ResultCode.OK, body);
  }

  public static Response problem(ResultCode code, String detail) {
    return new Response(code, ProblemDocument.toJson(code.httpStatus(), detail));
  }

  public static Response read(Input in) {
    int status = in.varint();
    return new Response(
        ResultCode.ofHttpStatus(status & ~HAS_TYPE_HASH),
        in.bytes(),
        (status & HAS_TYPE_HASH) == 0 ? 0 : in.i64());
  }

  public void writeTo(Output out) {
    if (typeHash == 0) {
      out.varint(status()).bytes(body);
    } else {
      out.varint(status() | HAS_TYPE_HASH).bytes(body).i64(typeHash);
    }
  }

  /** The HTTP status, for whoever shows the answer. The core decides by {@link #code}. */
  public int status() {
    return code.httpStatus();
  }
}
