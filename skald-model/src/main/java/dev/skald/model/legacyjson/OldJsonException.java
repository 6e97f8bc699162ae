package dev.skald.model.legacyjson;

/** A value of an earlier format that this build's classes can't read. */
public final class OldJsonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OldJsonException(String message) {
    super(message, null, false, false);
  }

  static OldJsonException field(String name, String predicate) {
    return new OldJsonException("Field \"" + name + "\" " + predicate);
  }

  /** Builds that only add fields can't bring this about, and a default would hide a rename. */
  static OldJsonException renamed(String missing, String unknown) {
    return field(
        missing, "is missing while " + unknown + " is unknown; a renamed field needs a migration");
  }
}
