package dev.skald.tidewell;

/** Checks for records' constructors. A client that fails one gets 400 with its message. */
final class Require {
  private static final int MAX_KEY_LENGTH = 128;

  private Require() {}

  static void that(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  static void notNegative(String field, long value) {
    if (value < 0) {
      throw new IllegalArgumentException(field + " must not be negative");
    }
  }

  static void key(String field, String value) {
    if (value.isEmpty() || value.length() > MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(field + " must have from 1 to 128 characters");
    }
  }
}
