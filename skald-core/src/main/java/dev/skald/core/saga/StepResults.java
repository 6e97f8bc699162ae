package dev.skald.core.saga;

import dev.skald.core.usercode.UserCode;
import dev.skald.model.value.Immutability;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step's results, for a plan's function that may ask for them once for each piece of its own
 * work. Each is read and decoded only when it is looked at: together they may exceed the heap, and
 * decoding them all each time would take quadratic time.
 */
final class StepResults {
  final int step;

  /** The other step's results that the function asked for before these, if any. */
  final @Nullable StepResults previous;

  /** Each gives a value that no earlier caller can have changed. */
  private final List<Supplier<@Nullable Object>> sources = new ArrayList<>(1);

  private final UserCode user;

  StepResults(UserCode user, int step, @Nullable StepResults previous) {
    this.user = user;
    this.step = step;
    this.previous = previous;
  }

  void add(Supplier<@Nullable Object> decoder) {
    sources.add(decoder);
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  /** One that could be changed is decoded afresh. */
  synchronized @Nullable Object decode(int index) {
    Object value = user.<@Nullable Object>readLazily(sources.get(index));
    if (value == null || Immutability.holds(value)) {
      sources.set(index, () -> value);
    }
    return value;
  }

  /** All the results, as values of the caller's own. */
  List<@Nullable Object> all() {
    return Collections.unmodifiableList(new Copies());
  }

  private final class Copies extends AbstractList<@Nullable Object> implements RandomAccess {
    private final Map<Integer, @Nullable Object> seen = new HashMap<>();

    @Override
    public synchronized @Nullable Object get(int index) {
      if (!seen.containsKey(index)) {
        seen.put(index, decode(index));
      }
      return seen.get(index);
    }

    @Override
    public int size() {
      return sources.size();
    }
  }
}
