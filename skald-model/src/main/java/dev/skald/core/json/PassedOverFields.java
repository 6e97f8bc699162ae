package dev.skald.core.json;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.TokenBuffer;

/**
 * The stored fields that the application's own readers seem to have passed over in one turn. Such a
 * reader may as well have converted or retired them, and then no newer build will come. So unlike
 * {@link UnknownFields} they never fail a turn: where they can't be kept, they are dropped.
 *
 * <p>A new instance only borrows the fields of the record whose place it takes. If the turn goes on
 * to write that record too, it has moved, and the loan is taken back.
 */
@SuppressWarnings("IdentityHashMapUsage") // Identity is meant throughout.
final class PassedOverFields {
  /**
   * The fields to write with one value, by the identity of the record that gets them.
   *
   * @param own those that are not borrowed from {@code lenders}
   */
  record Share(
      Map<Object, Map<String, TokenBuffer>> all,
      Map<Object, Map<String, TokenBuffer>> own,
      Set<Object> lenders) {
    static final Share NOTHING = new Share(Map.of(), Map.of(), Set.of());
  }

  /** What was last written to a place, and the same with no borrowed field. */
  @SuppressWarnings("ArrayRecordComponent") // Loans are never compared.
  private record Loan(Set<Object> lenders, byte[] written, byte[] without) {}

  private final Map<Object, Loan> loans = new HashMap<>();

  /** The lenders of the records that the turn has read back from a place with a loan. */
  private final Map<Object, Set<Object>> readOnLoan = new IdentityHashMap<>(0);

  private final Map<Object, ValueTree> byPlace = new HashMap<>();

  /** Null until the turn meets such a field. */
  private @Nullable Lineage lineage;

  private final List<@Nullable Object> readEarlier = new ArrayList<>(1);

  void read(Object place, @Nullable Object value, Map<Object, Map<String, TokenBuffer>> fields) {
    if (lineage == null && fields.isEmpty()) {
      readEarlier.add(value);
      return;
    }
    if (lineage == null) {
      lineage = new Lineage();
      for (Object earlier : readEarlier) {
        lineage.read(ValueTree.of(earlier), Map.of());
      }
    }
    ValueTree tree = ValueTree.of(value);
    lineage.readAfter(byPlace.get(place), tree, fields);
    Loan loan = loans.get(place);
    if (loan != null) {
      fields.keySet().forEach(record -> readOnLoan.put(record, loan.lenders));
    }
    if (tree != null) {
      byPlace.put(place, tree);
    }
  }

  Share replace(Object place, @Nullable Object value) {
    Lineage known = lineage;
    if (known == null) {
      return Share.NOTHING;
    }
    loans.remove(place);
    Share share = new Share(new IdentityHashMap<>(), new IdentityHashMap<>(), identities());
    known
        .replaceWhereCertain(byPlace.get(place), ValueTree.of(value))
        .forEach(
            (record, fields) -> {
              Set<Object> lenders = lendersOf(record, known);
              if (fields != null && lenders.stream().noneMatch(known::wasReused)) {
                share.all.put(record, fields);
                share.lenders.addAll(lenders);
                if (lenders.isEmpty()) {
                  share.own.put(record, fields);
                }
              }
            });
    return share;
  }

  private Set<Object> lendersOf(Object record, Lineage known) {
    Object former = known.predecessorOf(record);
    if (former == null) {
      return readOnLoan.getOrDefault(record, Set.of());
    }
    Set<Object> lenders = identities();
    lenders.addAll(readOnLoan.getOrDefault(former, Set.of()));
    lenders.add(former);
    return lenders;
  }

  private static Set<Object> identities() {
    return Collections.newSetFromMap(new IdentityHashMap<>(2));
  }

  void lent(Object place, Share share, byte[] written, byte[] without) {
    loans.put(place, new Loan(share.lenders, written, without));
  }

  /** What to store instead, by the identity of the bytes whose loan is taken back. */
  Map<byte[], byte[]> takenBack() {
    if (lineage == null) {
      return Map.of();
    }
    Map<byte[], byte[]> instead = new IdentityHashMap<>();
    for (Loan loan : loans.values()) {
      if (loan.lenders.stream().anyMatch(lineage::wasReused)) {
        instead.put(loan.written, loan.without);
      }
    }
    return instead;
  }

  void remove(Object place) {
    byPlace.remove(place);
    loans.remove(place);
  }
}
