package dev.skald.model.deploy;

import java.util.SortedMap;
import java.util.SortedSet;

/**
 * One stored type, without its code, so that two builds can be compared. A {@link Schema} files it
 * under an id.
 *
 * @param type the simple name of a single value's class, or {@code List} for a list. It is empty if
 *     an earlier release recorded the shape, since those told only the kind.
 * @param parts the ids of what it holds: a record's fields by name, a choice's members by tag, and
 *     otherwise under {@link #ITEM} and {@link #KEY}
 * @param names an enum's constants, those fields of a record that are {@code @Added}, or what a
 *     container demands of its members. The other marks are constants of this class.
 */
public record Shape(
    Kind kind, String type, SortedMap<String, String> parts, SortedSet<String> names) {
  public static final String ITEM = "*";
  public static final String KEY = "(key)";

  /** Among a container's names, unless an earlier release recorded it without its demands. */
  static final String CONTAINER = "(container)";

  static final String SORTED = "(sorted)";
  static final String NO_NULLS = "(no nulls)";

  /** Among the names of a single value that a {@code storeAs} converts. */
  static final String CONVERTED = "(converted)";

  /**
   * Begins a record's name for a field whose stored form has an empty value, though its class has
   * none.
   */
  static final String NOT_EMPTY = "(not empty) ";

  /** Likewise for a field that work can't do without, since it has no zero and refuses null. */
  static final String NOT_NULL = "(not null) ";

  /** The names are stored. */
  public enum Kind {
    BOOLEAN,
    WHOLE,
    NUMBER,
    TEXT,
    ENUM,
    /** An {@code Optional}, or a field that is {@code @Nullable}. */
    MAYBE,
    LIST,
    SET,
    MAP,
    RECORD,
    /** A record that keeps the fields which it does not know. */
    OPEN_RECORD,
    CHOICE,
    /** JSON that is kept as it is. */
    RAW,
    /** A result that can only be shown to clients. */
    UNSTORABLE,
    /** An earlier release did not record what is here. */
    UNRECORDED
  }

  /** Whether the reader has an empty value for it. */
  static boolean mayBeEmpty(Kind kind, String type) {
    return switch (kind) {
      case MAYBE, LIST, SET, MAP -> true;
      default -> type.equals("byte[]");
    };
  }

  /** Whether an absent field of this shape is zero or empty, rather than null. */
  boolean hasZero() {
    return kind != Kind.MAYBE
        && !names.contains(CONVERTED)
        && (mayBeEmpty(kind, type) || type.equals("String") || ShapeChange.isPrimitive(type));
  }

  boolean isRecord() {
    return kind == Kind.RECORD || kind == Kind.OPEN_RECORD;
  }
}
