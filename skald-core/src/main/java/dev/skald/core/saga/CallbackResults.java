package dev.skald.core.saga;

import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * Stores a saga's result for its callback. A saga keeps its plan through an upgrade, but the
 * callback may come to take another class. It then reads the result as one that the old build had
 * stored, which is what the upgrade's check compared.
 */
final class CallbackResults {
  private CallbackResults() {}

  static byte[] store(Catalog catalog, Codec<Object> taken, Object result) {
    if (isOf(taken.type(), result)) {
      return taken.toStore(result);
    }
    for (int version = 0; version < taken.version(); version++) {
      if (taken.earlier(version).type().hasRawClass(result.getClass())) {
        return taken.toStore(taken.stored().migrateFrom(version, result));
      }
    }
    byte[] stored = catalog.storeUndeclared(result);
    return stored.length > 0 ? stored : taken.toStore(result); // The latter throws the reason.
  }

  /** As {@code instanceof}, but with the type's arguments too. */
  private static boolean isOf(JavaType type, @Nullable Object value) {
    if (value == null || type.isPrimitive()) {
      return true;
    } else if (!type.getRawClass().isInstance(value)) {
      return false;
    } else if (type.getBindings().isEmpty()) {
      return true;
    }
    return switch (value) {
      case Optional<?> maybe -> isOf(type.containedTypeOrUnknown(0), maybe.orElse(null));
      case Collection<?> items when type.isCollectionLikeType() ->
          areOf(type.getContentType(), items);
      case Map<?, ?> map when type.isMapLikeType() ->
          areOf(type.getKeyType(), map.keySet()) && areOf(type.getContentType(), map.values());
      case Record record -> {
        JavaType exact =
            Json.mapper().getTypeFactory().constructSpecializedType(type, record.getClass());
        yield Stream.of(record.getClass().getRecordComponents())
            .allMatch(field -> fieldIsOf(exact, field, record));
      }
      default -> true;
    };
  }

  private static boolean areOf(JavaType type, Collection<?> values) {
    return values.stream().allMatch(value -> isOf(type, value));
  }

  private static boolean fieldIsOf(JavaType owner, RecordComponent field, Record record) {
    JavaType type =
        Json.mapper()
            .getTypeFactory()
            .resolveMemberType(field.getGenericType(), owner.getBindings());
    Method accessor = field.getAccessor();
    accessor.setAccessible(true);
    try {
      return isOf(type, accessor.invoke(record));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Can't read " + field, e);
    }
  }
}
