package dev.skald.core.request;

import dev.skald.model.wire.MalformedException;

/** How a request ended. The core decides by these, and HTTP shows each as one status. */
public enum ResultCode {
  OK(200),
  /** The saga has started durably, and has not ended. */
  ACCEPTED(202),
  /** The request or its body is malformed. */
  INVALID(400),
  /** There is no such type, handler, signal, saga or node. */
  NOT_FOUND(404),
  /** It contradicts what is stored, such as another body under the same key. */
  CONFLICT(409),
  /** What a cursor points to, or the outcome of a saga that has run, is no longer kept. */
  GONE(410),
  /** The call that it must follow has not been handled. */
  OUT_OF_ORDER(412),
  TOO_LARGE(413),
  /** The application's code said no. */
  REFUSED(422),
  /** It was turned away for lack of room, and may be repeated later. */
  BUSY(429),
  /** The application's code threw, or could not be run. */
  FAILED(500),
  /** It may or may not have taken effect, and may yet. */
  UNKNOWN(503);

  private static final ResultCode[] ALL = values();

  private final int httpStatus;

  ResultCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  /** The number that clients see. It also stands for the code in frames and stored answers. */
  public int httpStatus() {
    return httpStatus;
  }

  static ResultCode ofHttpStatus(int status) {
    for (ResultCode code : ALL) {
      if (code.httpStatus == status) {
        return code;
      }
    }
    throw new MalformedException("no result has the status " + status);
  }

  public boolean succeeded() {
    return this == OK || this == ACCEPTED;
  }

  /** Whether the same request may well succeed if it is repeated. */
  public boolean isTransient() {
    return this == BUSY || this == FAILED || this == UNKNOWN;
  }
}
