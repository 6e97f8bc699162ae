package dev.skald.core.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanAsArrayDeserializer;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * Refuses a record that is stored as an array with more items than it has fields. Jackson 3.1,
 * which Spring Boot supplies, would skip them, and the next write would erase them.
 */
final class ArrayRecords extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    return standard instanceof BeanDeserializer reader
            && reader.getValueInstantiator().canCreateFromObjectWith()
        ? new Reader(
            reader, Math.max(reader.getPropertyCount(), bean.get().findProperties().size()))
        : standard;
  }

  private static final class Reader extends DelegatingDeserializer {
    /** How many items this build may write, derived ones included. */
    private final int fields;

    Reader(ValueDeserializer<?> standard, int fields) {
      super(standard);
      this.fields = fields;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard, fields);
    }

    /** The field that holds the record may choose its shape, so only now is that known. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> placed = _delegatee.createContextual(context, property);
      return placed instanceof BeanAsArrayDeserializer ? newDelegatingInstance(placed) : placed;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      TokenStreamContext array =
          parser.isExpectedStartArrayToken() ? parser.streamReadContext() : null;
      Object record = super.deserialize(parser, context);
      if (array != null && array.getEntryCount() > fields) {
        throw Problems.field(parser, "has more than " + fields + " items");
      }
      return record;
    }
  }
}
