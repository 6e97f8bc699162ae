package dev.skald.core.request;

import dev.skald.core.json.ProblemDocument;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/** The answer to a request. Its body is JSON: a problem document unless it succeeded. */
public record Response(ResultCode code, byte[] body) {
  public static Response ok(byte[] body) {
    return new Response(ResultCode.OK, body);
  }

  public static Response problem(ResultCode code, String detail) {
    return new Response(code, ProblemDocument.toJson(code.httpStatus(), detail));
  }

  public static Response read(Input in) {
    return new Response(ResultCode.ofHttpStatus(in.varint()), in.bytes());
  }

  public void writeTo(Output out) {
    out.varint(status()).bytes(body);
  }

  /** The HTTP status, for whoever shows the answer. The core decides by {@link #code}. */
  public int status() {
    return code.httpStatus();
  }
}
