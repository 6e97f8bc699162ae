package dev.skald.core.channel;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The parcels that a channel shares with others because its receiver has split. Each stays under
 * the key that it was made with, since a backlog can be far more than one batch could copy.
 */
record Loans(List<Loan> loans) {
  static final Loans NONE = new Loans(List.of());

  /** The parcels after the previous loan's and before {@code until} were made for {@code owner}. */
  record Loan(int owner, long until) {}

  static Loans read(Input in) {
    return new Loans(in.list(loan -> new Loan(loan.i32(), loan.varlong())));
  }

  /** Leaves out the loans that end by {@code confirmed}. */
  void writeTo(Output out, long confirmed) {
    int first = 0;
    while (first < loans.size() && loans.get(first).until() <= confirmed) {
      first++;
    }
    out.varint(loans.size() - first);
    for (int i = first; i < loans.size(); i++) {
      out.i32(loans.get(i).owner()).varint(loans.get(i).until());
    }
  }

  Loans and(int owner, long until) {
    List<Loan> more = new ArrayList<>(loans);
    more.add(new Loan(owner, until));
    return new Loans(more);
  }

  boolean shared(long number) {
    return !loans.isEmpty() && number < loans.getLast().until();
  }

  /** The destination in the parcel's key, which is {@code own} unless it is shared. */
  int owner(long number, int own) {
    for (int i = 0; i < loans.size(); i++) {
      if (number < loans.get(i).until()) {
        return loans.get(i).owner();
      }
    }
    return own;
  }
}
