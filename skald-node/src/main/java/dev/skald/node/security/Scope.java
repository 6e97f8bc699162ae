package dev.skald.node.security;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One thing that a token may do, written as {@code call:wallet/deposit}, {@code read:*} or {@code
 * metrics}.
 *
 * @param type an object's or a saga's type, or {@link #ANY}
 * @param name a handler or a signal, or {@link #ANY}
 */
public record Scope(Verb verb, String type, String name) {
  public static final String ANY = "*";

  /** What is allowed. */
  public enum Verb {
    /** Read an object or a saga whose key is known. */
    READ(":TYPE"),
    /** See values as they are stored, with the fields that annotations hide from clients. */
    JOURNAL(":TYPE"),
    /** Find, export and follow all the objects or sagas of a type. */
    LIST(":TYPE"),
    CALL(":TYPE/HANDLER"),
    START(":TYPE"),
    SIGNAL(":TYPE/SIGNAL"),
    CANCEL(":TYPE"),
    METRICS(""),
    /** See the nodes, the shards and all stalled work, but change nothing. */
    INSPECT(""),
    /** Everything. */
    ADMIN("");

    private final String arguments;

    Verb(String arguments) {
      this.arguments = arguments;
    }

    private String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    private boolean takesType() {
      return !arguments.isEmpty();
    }

    private boolean takesName() {
      return arguments.contains("/");
    }
  }

  private static final Pattern FORM =
      Pattern.compile("([a-z]+)(?::(\\*|[\\w-]{1,64})(?:/(\\*|[\\w-]{1,64}))?)?");

  public static Scope all(Verb verb) {
    return new Scope(verb, ANY, ANY);
  }

  /** Throws IllegalArgumentException, which never quotes the text, since that may be a token. */
  public static Scope parse(String text) {
    Matcher parts = FORM.matcher(text);
    StringBuilder forms = new StringBuilder();
    for (Verb verb : Verb.values()) {
      if (parts.matches()
          && parts.group(1).equals(verb.label())
          && verb.takesType() == (parts.group(2) != null)
          && verb.takesName() == (parts.group(3) != null)) {
        return new Scope(
            verb, verb.takesType() ? parts.group(2) : ANY, verb.takesName() ? parts.group(3) : ANY);
      }
      forms.append(forms.isEmpty() ? "" : ", ").append(verb.label()).append(verb.arguments);
    }
    throw new IllegalArgumentException("a scope is one of " + forms + ", with * for any name");
  }

  boolean allows(Verb wanted, String wantedType, String wantedName) {
    return verb == Verb.ADMIN
        || (verb == wanted
            && (type.equals(ANY) || type.equals(wantedType))
            && (name.equals(ANY) || name.equals(wantedName)));
  }

  @Override
  public String toString() {
    return verb.label()
        + (verb.takesType() ? ":" + type : "")
        + (verb.takesName() ? "/" + name : "");
  }
}
