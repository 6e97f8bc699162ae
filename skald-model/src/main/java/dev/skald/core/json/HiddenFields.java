package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * Tells {@link AnswerRecords} which of a record's fields the property that holds it leaves out, so
 * that they do not pass for added ones. Under any other property it steps aside.
 */
final class HiddenFields extends DelegatingDeserializer {
  private final @Nullable BeanProperty holder;

  HiddenFields(ValueDeserializer<?> standard, @Nullable BeanProperty holder) {
    super(standard);
    this.holder = holder;
  }

  /** Call it while the record is being made. */
  static boolean has(Class<?> record, String name, DeserializationContext context) {
    if (!(context.getAttribute(record) instanceof BeanProperty holder)) {
      return false;
    }
    JsonIgnoreProperties ignored = holder.getAnnotation(JsonIgnoreProperties.class);
    JsonIncludeProperties included = holder.getAnnotation(JsonIncludeProperties.class);
    return (ignored != null && List.of(ignored.value()).contains(name))
        || (included != null && !List.of(included.value()).contains(name));
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new HiddenFields(standard, holder);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    ValueDeserializer<?> reader = getDelegatee().createContextual(context, property);
    return property != null
            && (property.getAnnotation(JsonIgnoreProperties.class) != null
                || property.getAnnotation(JsonIncludeProperties.class) != null)
        ? new HiddenFields(reader, property)
        : reader;
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
    Object outer = context.getAttribute(handledType());
    context.setAttribute(handledType(), holder);
    try {
      return super.deserialize(parser, context);
    } finally {
      context.setAttribute(handledType(), outer);
    }
  }
}
