package dev.skald.model.json;

import com.fasterxml.jackson.annotation.Nulls;
import java.util.Optional;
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
 * Lets a client send a null item only where the items are {@code Optional}. Jackson takes that rule
 * from a container's property, so a container is given one where it needs it.
 */
final class NullItems extends ValueDeserializerModifier {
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

  /**
   * Primitives are never null, and Jackson needs its own readers for the containers in an {@code
   * Object}.
   */
  private static ValueDeserializer<?> readerOf(JavaType type, ValueDeserializer<?> standard) {
    JavaType items = type.getContentType();
    return items.isPrimitive() || items.isJavaLangObject()
        ? standard
        : new Unplaced(type, standard);
  }

  /** The same as the declared property, if there is one, but for allowing null items. */
  private static final class AllowingNulls extends BeanProperty.Std {
    private static final long serialVersionUID = 1;

    private final transient @Nullable BeanProperty declared;

    AllowingNulls(JavaType type, @Nullable BeanProperty declared) {
      super(
          declared == null ? PropertyName.construct("items") : declared.getFullName(),
          type,
          null,
          declared == null ? null : declared.getMember(),
          PropertyMetadata.STD_OPTIONAL.withNulls(null, Nulls.SET));
      this.declared = declared;
    }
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
      BeanProperty declared = property instanceof AllowingNulls outer ? outer.declared : property;
      return _delegatee.createContextual(context, propertyFor(context, declared));
    }

    private @Nullable BeanProperty propertyFor(
        DeserializationContext context, @Nullable BeanProperty declared) {
      JavaType items = type.getContentType();
      if (items.hasRawClass(Optional.class)) {
        return new AllowingNulls(type, declared);
      }
      // With no property, Jackson asks the items' reader for its type, which an application's own
      // need not give.
      if (declared == null
          && !Annotations.isJdk(items.getRawClass())
          && context.findNonContextualValueDeserializer(items).handledType() == null) {
        return new BeanProperty.Std(
            PropertyName.construct("items"),
            type,
            null,
            null,
            PropertyMetadata.STD_OPTIONAL.withNulls(null, Nulls.FAIL));
      }
      return declared;
    }
  }
}
