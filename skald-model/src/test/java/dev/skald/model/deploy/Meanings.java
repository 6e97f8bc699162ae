package dev.skald.model.deploy;

import dev.skald.api.Unknown;
import dev.skald.model.deploy.RandomShapes.Blob;
import dev.skald.model.deploy.RandomShapes.Code;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Says whether a value that one type has read means what another type stored. It goes by the
 * manual, and uses neither the check nor the reader.
 */
@SuppressWarnings("NullAway")
final class Meanings {
  private static final StoredType ANY = new Raw(Object.class);

  private Meanings() {}

  static boolean same(StoredType from, Object stored, StoredType to, Object read) {
    if (from instanceof Maybe maybe) {
      return same(maybe.content(), Maybe.contentOf(stored), to, read);
    } else if (to instanceof Maybe maybe) {
      return same(from, stored, maybe.content(), Maybe.contentOf(read));
    } else if (stored == null) {
      return read == null || (read instanceof JsonNode tree && tree.isNull());
    } else if (read == null) {
      return stored instanceof JsonNode tree && tree.isNull() && to.type() == Object.class;
    } else if (to.type() == JsonNode.class || from.type() == JsonNode.class) {
      // A tree is the stored JSON, whatever that stood for.
      return from.type() != to.type() || stored.equals(read);
    } else if (from instanceof Converted converted) {
      return same(converted.stored(), converted.to().apply(stored), to, read);
    } else if (to instanceof Converted converted) {
      // Its function knows only its own stored form.
      return (!(read instanceof Code || read instanceof Blob)
              || stored.getClass() == converted.stored().type())
          && same(from, stored, converted.stored(), converted.to().apply(read));
    } else if (from instanceof Choice choice) {
      return to instanceof Choice next
          && stored.getClass().getSimpleName().equals(read.getClass().getSimpleName())
          && same(memberOf(choice, stored), stored, memberOf(next, read), read);
    }
    return switch (from) {
      case Struct struct -> sameFields(struct, stored, to, read);
      case Sequence items -> {
        StoredType item = to instanceof Sequence next ? next.item() : ANY;
        yield (to instanceof Sequence || read instanceof List)
            && sameMembers(
                itemsOf(stored, to),
                itemsOf(read, to),
                to.sorts() || !(stored instanceof Set || stored instanceof PriorityQueue),
                (a, b) -> same(items.item(), a, item, b));
      }
      case Mapping map -> {
        Mapping next = to instanceof Mapping mapping ? mapping : new Mapping(Map.class, ANY, ANY);
        yield read instanceof Map<?, ?> entries
            && Meanings.<Map.Entry<?, ?>>sameMembers(
                new ArrayList<>(((Map<?, ?>) stored).entrySet()),
                new ArrayList<>(entries.entrySet()),
                to.sorts(),
                (a, b) ->
                    same(map.key(), a.getKey(), next.key(), b.getKey())
                        && same(map.value(), a.getValue(), next.value(), b.getValue()));
      }
      default -> sameLeaf(stored, to, read);
    };
  }

  private static boolean sameLeaf(Object stored, StoredType to, Object read) {
    if (stored instanceof byte[] bytes) {
      return read instanceof byte[] back && Arrays.equals(bytes, back);
    } else if (stored.equals(read)) {
      return true;
    } else if (stored instanceof Number && read instanceof Number) {
      // A handler casts what an Object holds, so its class must stay.
      return !(to instanceof Raw)
          && (stored.toString().equals(read.toString())
              || (!List.of(stored.toString(), read.toString()).contains("NaN")
                  && new BigDecimal(stored.toString()).compareTo(new BigDecimal(read.toString()))
                      == 0));
    }
    return !(stored instanceof Number || stored instanceof Boolean)
        && (read instanceof String || read instanceof Enum)
        && stored.toString().equals(read.toString());
  }

  private static boolean sameFields(Struct from, Object stored, StoredType to, Object read) {
    if (!(to instanceof Struct next)) {
      return read instanceof Map<?, ?> map
          && from.fields().stream()
              .allMatch(field -> same(field.type(), field.of(stored), ANY, map.get(field.name())));
    }
    for (Field field : from.fields()) {
      Field reader = fieldOf(next, field.name());
      boolean kept =
          reader == null
              ? read instanceof RandomShapes.Open<?> open && !open.rest().equals(Unknown.NONE)
              : same(field.type(), field.of(stored), reader.type(), reader.of(read));
      if (!kept) {
        return false;
      }
    }
    return true;
  }

  private static Field fieldOf(Struct struct, String name) {
    return struct.fields().stream().filter(f -> f.name().equals(name)).findAny().orElse(null);
  }

  private static StoredType memberOf(Choice choice, Object value) {
    return choice.members().get(value.getClass().getSimpleName());
  }

  /** For a reader that sorts, a queue's are in the order in which it gives them. */
  private static List<Object> itemsOf(Object container, StoredType reader) {
    if (container instanceof PriorityQueue<?> queue && reader.sorts()) {
      return Stream.<Object>generate(new PriorityQueue<>(queue)::poll).limit(queue.size()).toList();
    }
    return container instanceof Collection<?> items
        ? new ArrayList<>(items)
        : IntStream.range(0, Array.getLength(container))
            .mapToObj(i -> Array.get(container, i))
            .toList();
  }

  private static <T> boolean sameMembers(
      List<T> stored, List<T> read, boolean inOrder, BiPredicate<T, T> same) {
    return stored.size() == read.size()
        && IntStream.range(0, stored.size())
            .allMatch(
                i ->
                    inOrder
                        ? same.test(stored.get(i), read.get(i))
                        : read.stream().anyMatch(each -> same.test(stored.get(i), each)));
  }
}
