package dev.skald.node.http;

/** A request is turned down before anything is done. */
public final class Rejection extends Exception {
  private static final long serialVersionUID = 1;

  private final transient Answer answer;

  public Rejection(Answer answer) {
    super(null, null, false, false);
    this.answer = answer;
  }

  public Rejection(int status, String detail) {
    this(Answer.problem(status, detail));
  }

  public Answer answer() {
    return answer;
  }
}
