package dev.skald.core.saga;

import dev.skald.core.usercode.UserCode;
import dev.skald.model.value.Immutability;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
      sources.set(index, new Decoded(value));
    }
    return value;
  }

  /** All the results, as values of the caller's own. */
  List<@Nullable Object> all() {
    return Collections.unmodifiableList(new Copies());
  }

  private record Decoded(@Nullable Object value) implements Supplier<@Nullable Object> {
    @Override
    public @Nullable Object get() {
      return value;
    }
  }

  private final class Copies extends AbstractList<@Nullable Object> implements RandomAccess {
    /** The results that could be changed, and have been looked at. Null until there is one. */
    private @Nullable Decoded @Nullable [] own;

    /** It takes no lock for a decoded result, so a search costs what it does in a plain list. */
    @Override
    public @Nullable Object get(int index) {
      if (sources.get(index) instanceof Decoded shared) {
        return shared.value;
      }
      @Nullable Decoded[] known = own;
      Decoded copy = known == null ? null : known[index];
      return copy != null ? copy.value : decodeOnce(index);
    }

    private synchronized @Nullable Object decodeOnce(int index) {
      Decoded copy = own == null ? null : own[index];
      if (copy != null) {
        return copy.value;
      }
      Object value = decode(index);
      if (!(sources.get(index) instanceof Decoded)) {
        own = own != null ? own : new @Nullable Decoded[size()];
        own[index] = new Decoded(value);
      }
      return value;
    }

    @Override
    public int size() {
      return sources.size();
    }
  }
}
