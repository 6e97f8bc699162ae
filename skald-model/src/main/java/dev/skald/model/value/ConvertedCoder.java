package dev.skald.model.value;

import dev.skald.model.value.StoredType.Converted;
import java.util.function.Function;

/** For a class that is declared with {@code storeAs}. */
final class ConvertedCoder extends Coder {
  private final Converted type;
  final Coder stored;

  ConvertedCoder(Converted type, Coder stored) {
    this.type = type;
    this.stored = stored;
  }

  /** Its stored form, which must come out the same if it is converted there and back. */
  Object toStored(Object value) {
    Object form = apply(type.to(), value);
    if (!stored.same(form, apply(type.to(), fromStored(form)))) {
      throw new Fault(
          "can't be stored: the functions in storeAs for %s don't undo each other"
              .formatted(type.type().getSimpleName()));
    }
    return form;
  }

  Object fromStored(Object form) {
    return apply(type.from(), form);
  }

  private Object apply(Function<Object, Object> function, Object argument) {
    Object result = function.apply(argument);
    if (result == null) {
      throw new Fault("was made null by storeAs for " + type.type().getSimpleName());
    }
    return result;
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    stored.writePresent(out, toStored(value));
  }

  @Override
  Object readPresent(ValueReader in) {
    LenientRead lenient = in.lenient;
    if (lenient != null && lenient.initial != null) {
      lenient.initial =
          type.type().isInstance(lenient.initial) ? apply(type.to(), lenient.initial) : null;
    }
    return fromStored(stored.readPresent(in));
  }

  @Override
  Object readMarked(int marker, ValueReader in) {
    Object form = stored.readMarked(marker, in);
    if (form == null) {
      throw new Fault("is malformed");
    }
    return fromStored(form);
  }

  @Override
  boolean samePresent(Object a, Object b) {
    return stored.same(apply(type.to(), a), apply(type.to(), b));
  }
}
