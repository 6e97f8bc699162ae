package dev.skald.core.routing;

import dev.skald.core.request.Request;

/** Each kind has its own queue at a leader, so that a flood of one gets only that kind refused. */
public enum RequestKind {
  START,
  /** Watches, and reads of sagas, which clients repeat the more often the longer sagas take. */
  STATUS,
  /** Calls to objects, and other reads. */
  CALL,
  CONTROL;

  public static RequestKind of(Request request) {
    if (request instanceof Request.Start) {
      return START;
    }
    if (request instanceof Request.Inspect
        || request instanceof Request.Watch
        || request instanceof Request.Time) {
      return STATUS;
    }
    return request.isControl() ? CONTROL : CALL;
  }
}
