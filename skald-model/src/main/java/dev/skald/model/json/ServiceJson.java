package dev.skald.model.json;

import java.time.OffsetTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.ext.javatime.ser.OffsetTimeSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;

/**
 * How bodies for outside services differ from clients' JSON. Times follow RFC 3339. A set that has
 * no order of its own is sorted, since a retry on another JVM must send the same body.
 */
final class ServiceJson extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  private record Item(@Nullable Object value, byte[] json) {}

  private ServiceJson() {}

  static JsonMapper.Builder configure(JsonMapper.Builder mapper) {
    return mapper
        .disable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .addModule(
            new SimpleModule("services")
                .addSerializer(OffsetTime.class, new WithSeconds())
                .setSerializerModifier(new ServiceJson()));
  }

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return Annotations.isJdk(type.getRawClass()) ? new Sorting(standard) : standard;
  }

  /** Jackson leaves out a time's seconds if they are 0. */
  private static final class WithSeconds extends OffsetTimeSerializer {
    WithSeconds() {
      super(INSTANCE, DateTimeFormatter.ISO_OFFSET_TIME, null);
    }
  }

  private static final class Sorting extends DelegatingSerializer {
    Sorting(ValueSerializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Sorting(standard);
    }

    @Override
    public void serialize(Object items, JsonGenerator out, SerializationContext context) {
      super.serialize(ordered((Collection<?>) items), out, context);
    }

    @Override
    public void serializeWithType(
        Object items, JsonGenerator out, SerializationContext context, TypeSerializer tags) {
      super.serializeWithType(ordered((Collection<?>) items), out, context, tags);
    }
  }

  /** Any collection but a set with no order of its own is given back as it is. */
  static Collection<?> ordered(Collection<?> items) {
    if (!(items instanceof Set<?> set)
        || !Annotations.isJdk(set.getClass())
        || set instanceof SequencedSet
        || set instanceof EnumSet) {
      return items;
    }
    List<Item> sorted =
        set.stream()
            .map(item -> new Item(item, Json.writeForService(item)))
            .sorted((one, other) -> Arrays.compare(one.json(), other.json()))
            .toList();
    Set<@Nullable Object> inOrder = new LinkedHashSet<>();
    sorted.forEach(item -> inOrder.add(item.value()));
    return inOrder;
  }
}
