package dev.skald.bank;

/** Checks for messages' constructors. A client that fails one gets 400. */
final class Check {
  static final int LONGEST_NAME = 64;

  private Check() {}

  static void amount(long amount) {
    that(amount >= 1 && amount <= 1_000_000_000, "amount must be from 1 to 1,000,000,000");
  }

  static void name(String field, String value) {
    that(
        !value.isBlank() && value.length() <= LONGEST_NAME,
        field + " must have 1 to " + LONGEST_NAME + " characters");
  }

  static void that(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
