package dev.skald.model.wire;

import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields that have been added to a row, log record, frame or request since its encoding was
 * released. It is immutable.
 *
 * <pre>{@code
 * out.fields(Fields.NONE.with(Field.ACCOUNT, account, Output::string)).string(url);
 *
 * String account = in.fields().get(Field.ACCOUNT, Input::string);
 * String url = in.string();
 * }</pre>
 *
 * <p>With no field, nothing is written, so the bytes are those of format 5. Otherwise there is the
 * mark {@code 80 00}, a count, and each field's tag, length and value, in order of tags. The mark
 * is a zero with a needless second byte, which {@link Output#varint} never writes. So fields must
 * come directly before a varint, a string, {@code bytes}, a bool or a {@code u8} below 128: none of
 * those can start with the mark, and the reader needs neither a version nor the bytes that are
 * left.
 *
 * <p>Give a field a value only once the cluster has agreed on the format that added it, and decide
 * that where the value is made, so that a leader's memory equals its log. No reader can then meet a
 * tag that it lacks. One that does throws {@link MalformedException}, and never skips the field.
 */
public final class Fields {
  public static final Fields NONE =
      new Fields(new TreeMap<>(Comparator.comparingInt(field -> field.tag)));

  static final byte MARK_FIRST = (byte) 0x80;
  static final byte MARK_SECOND = 0;
  static final String MISPLACED = "fields must come before a varint, a length or a small byte";

  private static final ThreadLocal<long[]> WRITTEN = ThreadLocal.withInitial(() -> new long[1]);

  private final SortedMap<Field, byte[]> values;

  private Fields(SortedMap<Field, byte[]> values) {
    this.values = values;
  }

  /** Writes one field's value. */
  public interface Writer<T> {
    Output write(Output out, T value);
  }

  /** Adds the field, unless its value is null. */
  public <T> Fields with(Field field, @Nullable T value, Writer<T> writer) {
    return value == null ? this : with(field, writer.write(new Output(16), value).toBytes());
  }

  /** Adds a field that has no value, if {@code present}. */
  public Fields with(Field field, boolean present) {
    return present ? with(field, Bytes.EMPTY) : this;
  }

  /** Adds a number, unless it is 0. */
  public Fields with(Field field, long number) {
    return number == 0 ? this : with(field, new Output(10).varint(number).toBytes());
  }

  private Fields with(Field field, byte[] value) {
    SortedMap<Field, byte[]> more = new TreeMap<>(values);
    more.put(field, value);
    return new Fields(more);
  }

  public boolean has(Field field) {
    return !values.isEmpty() && values.containsKey(field);
  }

  /** The field's value, or null if it is absent. */
  public <T> @Nullable T get(Field field, Function<Input, T> reader) {
    byte[] value = values.isEmpty() ? null : values.get(field);
    return value == null ? null : reader.apply(new Input(value));
  }

  /** The field's number, or 0 if it is absent. */
  public long number(Field field) {
    Long number = get(field, Input::varlong);
    return number == null ? 0 : number;
  }

  /**
   * Counts the newest format's fields, so that the simulation can show that none is written too
   * soon.
   */
  public static long writtenByThisThread() {
    return WRITTEN.get()[0];
  }

  void writeTo(Output out) {
    if (!values.isEmpty()) {
      for (Field field : values.keySet()) {
        if (field.format == Format.newest()) {
          WRITTEN.get()[0]++;
        }
      }
      out.u8(MARK_FIRST).u8(MARK_SECOND).varint(values.size());
      values.forEach((field, value) -> out.varint(field.tag).bytes(value));
    }
  }

  /** Reads what follows the mark. */
  static Fields read(Input in) {
    SortedMap<Field, byte[]> values = new TreeMap<>(NONE.values);
    for (int left = in.count(); left > 0; left--) {
      Field field = Field.withTag(in.varint());
      if (values.put(field, in.bytes()) != null) {
        throw new MalformedException("the field " + field + " is given twice");
      }
    }
    return new Fields(values);
  }
}
