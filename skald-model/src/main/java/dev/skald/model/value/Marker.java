package dev.skald.model.value;

/**
 * Bytes that go before a value, to say what neither its JSON nor its declared type does. They are
 * control characters, which JSON never has outside an escape.
 */
final class Marker {
  /** A set or a map that sorts, in a field that is not declared to. */
  static final int SORTED = 0x10;

  /** A null that is there: an empty {@code Optional} inside another, or a tree's null node. */
  static final int PRESENT = 0x11;

  /** The first of those for the class of a number in an {@code Object} field. */
  static final int FIRST_NUMBER = 0x12;

  /** Ends a saga's result. What follows is the same result as clients see it. */
  static final int SHOWN = 0x1F;

  private Marker() {}

  static boolean is(int next) {
    return next >= SORTED && next < SHOWN;
  }
}
