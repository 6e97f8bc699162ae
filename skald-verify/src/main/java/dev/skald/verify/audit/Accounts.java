package dev.skald.verify.audit;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** A run's items or wallets: what was put in, asked for and used, over all its clients. */
final class Accounts {
  private final IntFunction<String> paths;
  private final String freeField;
  private final String usedField;
  private final Tally supplied = new Tally();
  private final Tally maybeSupplied = new Tally();
  private final Tally smallestSupply = new Tally();
  private final Tally demanded = new Tally();
  private final Tally used = new Tally();

  private Accounts(IntFunction<String> paths, String freeField, String usedField) {
    this.paths = paths;
    this.freeField = freeField;
    this.usedField = usedField;
  }

  static Accounts ofItems(Names names) {
    return new Accounts(n -> Names.objectPath("stock", names.item(n)), "available", "reserved");
  }

  static Accounts ofWallets(Names names) {
    return new Accounts(n -> Names.objectPath("wallet", names.wallet(n)), "balance", "spent");
  }

  void supply(Calls calls) {
    for (int i = 0; i < calls.keys().length; i++) {
      int key = calls.keys()[i];
      char outcome = calls.outcomes().charAt(i);
      supplied.add(key, outcome == Calls.ACKNOWLEDGED ? calls.value() : 0);
      if (outcome == Calls.UNKNOWN) {
        maybeSupplied.add(key, calls.value());
      }
      long smallest = smallestSupply.get(key);
      smallestSupply.set(key, smallest == 0 ? calls.value() : Math.min(smallest, calls.value()));
    }
  }

  void demand(int key, long amount) {
    demanded.add(key, amount);
  }

  void use(int key, long amount) {
    used.add(key, amount);
  }

  /** A client supplies before it spends, but another client's supply may have come later. */
  boolean mayHaveRunShort(int key) {
    return demanded.get(key) > smallestSupply.get(key);
  }

  void check(Inspector inspector, Findings findings, int oneIn) {
    supplied.keys().filter(key -> key % oneIn == 0).forEach(key -> check(key, inspector, findings));
  }

  private void check(int key, Inspector inspector, Findings findings) {
    String path = paths.apply(key);
    inspector.state(
        path,
        state -> {
          long free = state.path(freeField).asLong(-1);
          long taken = state.path(usedField).asLong(-1);
          long extra = free + taken - supplied.get(key);
          Supplier<String> evidence =
              () ->
                  "%s is %s, but it was given %d and completed checkouts took %d"
                      .formatted(path, state, supplied.get(key), used.get(key));
          findings.check(Promise.CONSERVED, free >= 0 && taken == used.get(key), evidence);
          findings.check(Promise.DURABLE, extra >= 0, evidence);
          findings.check(Promise.ONCE, extra <= maybeSupplied.get(key), evidence);
        });
  }
}
