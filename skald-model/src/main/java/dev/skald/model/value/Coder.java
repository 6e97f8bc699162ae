package dev.skald.model.value;

import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/** Writes and reads the values of one {@link StoredType}. Its failures are {@link Fault}s. */
abstract class Coder {
  abstract void writePresent(ValueWriter out, Object value);

  abstract Object readPresent(ValueReader in);

  void write(ValueWriter out, @Nullable Object value) {
    if (value == null) {
      out.nothing();
    } else {
      writePresent(out, value);
    }
  }

  @Nullable Object read(ValueReader in) {
    int next = in.peek();
    if (next == 'n') {
      in.expect(ValueWriter.NULL);
      return null;
    }
    return Marker.is(next) ? readMarked(in.next(), in) : readPresent(in);
  }

  /** A marker that means nothing to this type was written for the field's former type. */
  @Nullable Object readMarked(int marker, ValueReader in) {
    return read(in);
  }

  /** Its JSON, without a header. */
  final Output encode(@Nullable Object value) {
    Output json = new Output(64);
    ValueWriter out = new ValueWriter(json, null);
    write(out, value);
    out.finish();
    return json;
  }

  /** Settles a writer's doubt, by reading back the JSON that {@code json} has from {@code from}. */
  final void requireSurvives(@Nullable Object value, Output json, int from) {
    Object back;
    try {
      back =
          read(new ValueReader(json.array(), from, json.size(), new LenientRead(false, -1, null)));
    } catch (RuntimeException thrown) {
      throw new Fault("could not be read back once stored. " + Fault.of(thrown).sentence());
    }
    if (!same(value, back)) {
      throw change(value, back);
    }
  }

  /** Whether storing one would do for the other. */
  @SuppressWarnings("ReferenceEquality") // It spares the walk, which is the usual case.
  boolean same(@Nullable Object a, @Nullable Object b) {
    return a == b || (a != null && b != null && samePresent(a, b));
  }

  boolean samePresent(Object a, Object b) {
    return a.equals(b);
  }

  /** Says where and how {@code back} is not the {@link #same} as {@code value}. */
  final Fault change(@Nullable Object value, @Nullable Object back) {
    Fault inside = value == null || back == null ? null : changeInside(value, back);
    return inside != null
        ? inside
        : new Fault("can't be stored: its record's constructor would change it as it is read");
  }

  @Nullable Fault changeInside(Object value, Object back) {
    return null;
  }

  /** What to give a constructor in place of {@code value}, so that it can't change that. */
  @Nullable Object lend(@Nullable Object value) {
    return value;
  }

  /** The value that holds nothing, such as an empty list, or null if the type has none. */
  @Nullable Object empty() {
    return null;
  }
}
