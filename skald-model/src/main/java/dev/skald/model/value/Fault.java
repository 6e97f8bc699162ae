package dev.skald.model.value;

/** Why a part of a value can't be written or read. It gathers its path as it rises. */
final class Fault extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_PATH = 120;
  private static final int MAX_TEXT = 400;

  private String path = "";

  /** {@code predicate} ends a sentence that starts with the part's name. */
  Fault(String predicate) {
    super(predicate, null, false, false);
  }

  /** Anything else was thrown by the application's code, or by a parser of the JDK's. */
  static Fault of(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof Fault fault ? fault : new Fault("is not valid: " + thrown);
  }

  Fault in(String field) {
    return under(field);
  }

  Fault in(int index) {
    return under("[" + index + "]");
  }

  private Fault under(String step) {
    path = step + (path.isEmpty() || path.charAt(0) == '[' ? "" : ".") + path;
    return this;
  }

  String sentence() {
    String subject = path.isEmpty() ? "The value" : "Field \"" + Excerpt.of(path, MAX_PATH) + "\"";
    return subject + " " + Excerpt.of(getMessage(), MAX_TEXT);
  }
}
