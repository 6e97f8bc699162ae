package dev.skald.model.json;

import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyMetadata;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * To refuse null items outside a property, Jackson asks their reader for its type, which an
 * application's own need not give. So their container is given a property.
 */
final class OwnItems extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return readerOf(type, standard);
  }

  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return readerOf(type, standard);
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return readerOf(type, standard);
  }

  private static ValueDeserializer<?> readerOf(JavaType type, ValueDeserializer<?> standard) {
    return Annotations.isJdk(type.getContentType().getRawClass())
        ? standard
        : new Unplaced(type, standard);
  }

  /** Makes way for the standard reader once it is told where that is used. */
  private static final class Unplaced extends DelegatingDeserializer {
    private final JavaType type;

    Unplaced(JavaType type, ValueDeserializer<?> standard) {
      super(standard);
      this.type = type;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Unplaced(type, standard);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return _delegatee.createContextual(
          context,
          property == null
                  && context.findNonContextualValueDeserializer(type.getContentType()).handledType()
                      == null
              ? new BeanProperty.Std(
                  PropertyName.construct("items"),
                  type,
                  null,
                  null,
                  PropertyMetadata.STD_OPTIONAL.withNulls(null, Nulls.FAIL))
              : property);
    }
  }
}
