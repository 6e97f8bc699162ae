package dev.skald.tidewell.provider;

import dev.skald.model.json.Json;

/** A status and its JSON body. */
record Answer(int status, byte[] body) {
  static final Answer DECLINED = problem(402, "The card was declined");
  static final Answer ALREADY_REFUNDED =
      new Answer(
          400,
          Json.write(
              new CodedProblem(
                  400, "already_refunded", "The charge was refunded under another key")));
  static final Answer UNKNOWN_CHARGE = problem(404, "There is no such charge");
  static final Answer IN_PROGRESS = problem(409, "That key is still being processed");
  static final Answer KEY_REUSED = problem(422, "That key was used with another body");
  static final Answer TOO_MANY = problem(429, "Too many calls");
  static final Answer FAILED = problem(500, "Something went wrong");

  /** Not an answer: the connection is closed instead. */
  static final Answer DROP = new Answer(0, new byte[0]);

  record Problem(int status, String detail) {}

  record CodedProblem(int status, String code, String detail) {}

  boolean settlesNothing() {
    return status == 0 || status == 409 || status == 429 || status == 500;
  }

  static Answer ok(Object value) {
    return new Answer(200, Json.write(value));
  }

  static Answer problem(int status, String detail) {
    return new Answer(status, Json.write(new Problem(status, detail)));
  }
}
