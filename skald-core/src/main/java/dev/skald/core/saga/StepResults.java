package dev.skald.core.saga;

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
 * work. Decoding them all each time would take quadratic time and memory.
 */
final class StepResults {
  final int step;

  /** The other step's results that the function asked for before these, if any. */
  final @Nullable StepResults previous;

  /** Each gives a value that no earlier caller can have changed. */
  private final List<Supplier<@Nullable Object>> sources = new ArrayList<>(1);

  StepResults(int step, @Nullable StepResults previous) {
    this.step = step;
    this.previous = previous;
  }

  /** Decodes a result at once, and returns it. */
  @Nullable Object add(Supplier<@Nullable Object> decoder) {
    Object value = decoder.get();
    sources.add(value == null || Immutability.holds(value) ? () -> value : decoder);
    return value;
  }

  /** The same results again. One that could be changed is decoded afresh, if it is looked at. */
  List<@Nullable Object> again() {
    return Collections.unmodifiableList(new Copies());
  }

  private final class Copies extends AbstractList<@Nullable Object> implements RandomAccess {
    private final Map<Integer, @Nullable Object> seen = new HashMap<>();

    @Override
    public synchronized @Nullable Object get(int index) {
      if (!seen.containsKey(index)) {
        seen.put(index, sources.get(index).get());
      }
      return seen.get(index);
    }

    @Override
    public int size() {
      return sources.size();
    }
  }
}
