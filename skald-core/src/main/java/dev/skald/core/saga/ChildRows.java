package dev.skald.core.saga;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.stream.IntStream;

/**
 * What a parent stores of one step's children: a row for each, and one that counts them. So a
 * child's report costs the same however many there are, and none need stay in memory.
 */
final class ChildRows {
  /** Follows the kind of row that {@link DeferredMessages} has in the same table. */
  private static final int KIND = 3;

  /** How a child stands, as far as its parent knows. Stored by position. */
  enum State {
    QUEUED,
    STARTED,
    /** It waits for a signal, or has stalled. */
    HELD_UP,
    PREPARED,
    /** It has been sent the decision. */
    TOLD,
    TOLD_AND_HELD_UP,
    ENDED
  }

  private static final State[] STATES = State.values();

  /** {@code value} is its input while it is queued, and its result once it has been prepared. */
  record Child(Address address, State state, byte[] value) implements Row {
    static Child read(Input in) {
      return new Child(Address.read(in), in.oneOf(STATES), in.bytes());
    }

    @Override
    public void writeTo(Output out) {
      address.writeTo(out).u8(state.ordinal()).bytes(value);
    }
  }

  private static final class Tally implements Row {
    final SagaModel.Terms terms;
    final int[] byState = new int[STATES.length];
    int passed;

    Tally(SagaModel.Terms terms) {
      this.terms = terms;
    }

    static Tally read(Input in) {
      Tally tally = new Tally(SagaModel.Terms.read(in));
      for (int i = 0; i < STATES.length; i++) {
        tally.byState[i] = in.varint();
      }
      tally.passed = in.varint();
      return tally;
    }

    @Override
    public void writeTo(Output out) {
      terms.writeTo(out);
      IntStream.of(byState).forEach(out::varint);
      out.varint(passed);
    }
  }

  private final Rows rows;
  private final RunningSaga parent;
  private final int branch;
  private final Key tallyKey;
  private final Tally tally;

  ChildRows(Rows rows, RunningSaga parent, int branch) {
    this.rows = rows;
    this.parent = parent;
    this.branch = branch;
    tallyKey = Key.of(prefix(parent, branch));
    tally = rows.require(tallyKey, Tally::read);
  }

  /** Queues the children in what {@link ChildPlanner#piece} wrote. */
  static void create(Rows rows, RunningSaga parent, int branch, Input planned) {
    Tally tally = new Tally(SagaModel.Terms.read(planned));
    int count = planned.varint();
    for (int number = 0; number < count; number++) {
      rows.insert(
          Key.of(prefix(parent, branch).i32(number)),
          new Child(Address.read(planned), State.QUEUED, planned.bytes()));
    }
    tally.byState[State.QUEUED.ordinal()] = count;
    rows.insert(Key.of(prefix(parent, branch)), tally);
  }

  /** Those of the children's plan. */
  SagaModel.Terms terms() {
    return tally.terms;
  }

  int count() {
    return IntStream.of(tally.byState).sum();
  }

  int count(State state) {
    return tally.byState[state.ordinal()];
  }

  /** They start in order, so this is also the number of the next. */
  int started() {
    return count() - count(State.QUEUED);
  }

  /** Gives each child that has started once, from the last back, and then -1. */
  int nextToTell() {
    if (tally.passed == started()) {
      return -1;
    }
    tally.passed++;
    rows.put(tallyKey, tally);
    return started() - tally.passed;
  }

  Child get(int number) {
    return rows.require(keyOf(number), Child::read);
  }

  void set(int number, State state) {
    set(number, state, get(number).value);
  }

  void set(int number, State state, byte[] value) {
    Child child = get(number);
    tally.byState[child.state.ordinal()]--;
    tally.byState[state.ordinal()]++;
    rows.put(keyOf(number), new Child(child.address, state, value));
    rows.put(tallyKey, tally);
  }

  void delete() {
    IntStream.range(0, count()).forEach(number -> rows.delete(keyOf(number)));
    rows.delete(tallyKey);
  }

  private Key keyOf(int number) {
    return Key.of(prefix(parent, branch).i32(number));
  }

  private static Output prefix(RunningSaga saga, int branch) {
    return SagaStore.partKey(saga, KIND).varint(branch);
  }
}
