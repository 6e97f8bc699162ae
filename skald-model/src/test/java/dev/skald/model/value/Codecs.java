package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.value.ValueCodec.Migration;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.wire.Output;
import java.lang.reflect.Type;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Short ways for tests to make codecs and to run turns. */
public final class Codecs {
  private Codecs() {}

  public static ValueCodec of(Type type, Role role, Migration... migrations) {
    return new ValueCodec(
        ValueTypes.PLAIN, Names.JACKSON.constructType(type), role, null, List.of(migrations));
  }

  public static ValueCodec message(Type type, Migration... migrations) {
    return of(type, Role.MESSAGE, migrations);
  }

  public static ValueCodec entry(Type type, Migration... migrations) {
    return of(type, Role.ENTRY, migrations);
  }

  public static ValueCodec state(Object initial, Migration... migrations) {
    return state(ValueTypes.PLAIN, initial, migrations);
  }

  public static ValueCodec state(ValueTypes types, Object initial, Migration... migrations) {
    return new ValueCodec(
        types,
        Names.JACKSON.constructType(initial.getClass()),
        Role.STATE,
        initial,
        List.of(migrations));
  }

  @SuppressWarnings("unchecked")
  public static <T> Migration migration(ValueCodec from, Function<T, ?> change) {
    return new Migration(from, (Function<Object, ?>) change, false);
  }

  /** What a turn stores that makes that change to a state. */
  @SuppressWarnings("unchecked")
  public static <T> byte[] turn(ValueCodec codec, byte[] stored, UnaryOperator<T> change) {
    UnknownFields read = new UnknownFields();
    Output out = new Output(8);
    codec.write(change.apply((T) codec.readState(stored, 0, read)), out, read);
    return out.toBytes();
  }

  /** JSON, with single quotes in place of double ones. */
  public static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  /** That JSON behind a header. */
  public static byte[] stored(String text) {
    return Stored.header(new Output(8), 0).raw(json(text)).toBytes();
  }

  public static String shown(byte[] stored) {
    return new String(Stored.json(stored), UTF_8).replace('"', '\'');
  }
}
