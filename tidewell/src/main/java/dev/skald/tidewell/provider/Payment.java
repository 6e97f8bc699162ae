package dev.skald.tidewell.provider;

/** What a caller asks for. */
sealed interface Payment {
  record Charge(String reference, long amount, String card) implements Payment {
    public Charge {
      if (amount <= 0) {
        throw new IllegalArgumentException("amount must be positive");
      }
    }
  }

  record Refund(String charge) implements Payment {}
}
