package dev.skald.model.deploy;

import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the pieces of an application that stored work can refer to. Operators see these names. */
public final class Parts {

  /**
   * No build has this part. While an announced one is given it, trees of sagas that have begun may
   * use any part, and no others begin.
   */
  public static final String BEGUN_TREES = "begun trees";

  /**
   * No build has this part either. The directory puts it among those that are everywhere while a
   * build is announced, or nodes run different ones.
   */
  public static final String DEPLOY = "a deploy";

  private static final String HANDLER = "handler ";
  private static final String UNDO = "undo of ";
  private static final String ACTION = "action ";
  private static final String PLAN = "plan ";

  private static final String SIGNALS = "the signals of ";

  static final String NO_RESULT = "no result from ";

  static final String UNNAMED = "unchanged results from the handlers of ";

  private static final Pattern OF_TYPE =
      Pattern.compile("(?:handler|plan \\d+ of|prefix of) ([\\w-]+)");

  private Parts() {}

  public static String handler(String objectType, String name) {
    return HANDLER + objectType + "." + name;
  }

  static boolean isHandler(String part) {
    return part.startsWith(HANDLER);
  }

  /** The {@link #undo} that a handler has if it is a step. */
  static String undoOf(String handler) {
    return UNDO + handler.substring(HANDLER.length());
  }

  /** A step is a handler too, but a handler of that name need not be a step. */
  public static String undo(String objectType, String step) {
    return UNDO + objectType + "." + step;
  }

  public static String action(String service, String name) {
    return ACTION + service + "." + name;
  }

  /** {@code shape} is the hash of the steps, so a plan changed in place is another part. */
  public static String plan(String sagaType, int version, int shape) {
    return startOfPlan(sagaType, version) + HexFormat.of().toHexDigits(shape) + ")";
  }

  private static String startOfPlan(String sagaType, int version) {
    return PLAN + version + " of " + sagaType + " (";
  }

  /** Whether that version is among the parts, whatever its steps. */
  public static boolean hasPlan(Collection<String> parts, String sagaType, int version) {
    return parts.stream().anyMatch(part -> part.startsWith(startOfPlan(sagaType, version)));
  }

  /** What a handler's signal needs. No manifest lists it, since a signal knows only the version. */
  public static String signals(String sagaType, int version) {
    return SIGNALS + PLAN + version + " of " + sagaType;
  }

  /** What a finishing saga needs of a handler or an action that gave it no result. */
  public static String noResult(String part) {
    return NO_RESULT + part;
  }

  /**
   * What a finishing saga needs of an object type, if it has not stored which handler gave it no
   * result. Up to release 0.4.0 it never did.
   */
  public static String unnamedStep(String objectType) {
    return UNNAMED + objectType;
  }

  /** Whether that is what {@link #unnamedStep} gave for this handler's type. */
  static boolean mayBeStepOf(String needed, String part) {
    return needed.startsWith(UNNAMED)
        && part.startsWith(handler(needed.substring(UNNAMED.length()), ""));
  }

  /** Whether what stored work has named is among these parts. */
  public static boolean include(Collection<String> parts, String needed) {
    if (!needed.startsWith(SIGNALS)) {
      return parts.contains(needed);
    }
    String start = needed.substring(SIGNALS.length()) + " (";
    return parts.stream().anyMatch(part -> part.startsWith(start));
  }

  static boolean isPlan(String part) {
    return part.startsWith(PLAN);
  }

  /** A build has this if one of its indexes reads that saga's input. */
  public static String indexOnInput(String sagaType) {
    return "an index on the input of " + sagaType;
  }

  /** Such a build has this for each class that the saga's plans take. */
  public static String indexedInput(String sagaType, Class<?> input) {
    return "a plan of %s that takes %s, which an index reads from ended sagas"
        .formatted(sagaType, input.getName());
  }

  /** A build has this if it places that object type or saga by prefix. */
  public static String prefix(String type) {
    return "prefix of " + type;
  }

  /** The object type or the saga that a build with this part must have. */
  static Optional<String> typeOf(String part) {
    Matcher matcher = OF_TYPE.matcher(part);
    return matcher.lookingAt() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  static boolean isAction(String part) {
    return part.startsWith(ACTION);
  }
}
