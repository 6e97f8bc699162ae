package dev.skald.model.value;

import dev.skald.model.wire.Output;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import tools.jackson.databind.JsonNode;

/**
 * Writes a value by the classes that it has, for a reader that knows its type. A saga's result and
 * what a migration returns have no declared type.
 */
final class Undeclared {
  private Undeclared() {}

  static void write(ValueWriter out, ValueTypes types, Object value) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    if (types.converts(type)) {
      types.coderOfUndeclared(type).writePresent(out, value);
      return;
    }
    switch (value) {
      case Optional<?> optional ->
          new OptionalCoder(
                  Optional.class,
                  optional.orElse(null) instanceof Optional<?>
                      ? new OptionalCoder(Optional.class, RawCoder.ANY)
                      : RawCoder.ANY)
              .writePresent(out, optional);
      case JsonNode tree -> types.coderOfUndeclared(JsonNode.class).writePresent(out, tree);
      case ZoneId zone -> types.coderOfUndeclared(ZoneId.class).writePresent(out, zone);
      case Collection<?> items -> {
        if (items instanceof SortedSet<?> && !Ordering.isCustom(items)) {
          out.u8(Marker.SORTED);
        }
        RawCoder.ANY.writePresent(out, new ArrayList<>(items));
      }
      case Map<?, ?> map -> {
        Object key = map.keySet().iterator().next(); // An empty map is JSON's own.
        Class<?> keys =
            key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass();
        new MapCoder(Map.class, keys, types.coderOfUndeclared(keys), RawCoder.ANY)
            .writePresent(out, map);
      }
      default -> {
        Coder coder = types.coderOfUndeclared(type);
        if (type.getTypeParameters().length > 0) {
          coder.writePresent(out, value); // Its arguments are undeclared in turn.
        } else {
          out.raw(checked(coder, value));
        }
      }
    }
  }

  private static byte[] checked(Coder coder, Object value) {
    Output json = new Output(64);
    ValueWriter out = new ValueWriter(json, null);
    coder.writePresent(out, value);
    out.finish();
    if (out.doubtful) {
      coder.requireSurvives(value, json, 0);
    }
    return json.toBytes();
  }
}
