package dev.skald.model.catalog;

/** A handler has asked for work that a build which is, or is about to be, deployed can't do. */
public final class UnavailableCodeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnavailableCodeException(String part) {
    super(reason(part), null, false, false);
  }

  public static String reason(String part) {
    return "a deploy is under way, and not every node's build has " + part;
  }
}
