package dev.skald.model.json;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Refuses a record that lacks a field and has a name that differs from that field's only in case,
 * hyphens and underscores. It is for a reader that passes over unknown fields.
 */
final class Misspellings extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The names in the object that is being read, less those of its outermost record's fields. */
  private record Given(List<String> names) {}

  /** Throws if one of the names that were {@code given} stands in for an {@code absent} field. */
  static void refuse(JavaType record, String absent, List<String> given, JsonParser parser) {
    for (String name : given) {
      if (!name.equals(absent) && letters(name).equalsIgnoreCase(letters(absent))) {
        throw Problems.field(parser, "is unknown; the field is spelt " + absent)
            .prependPath(record, name);
      }
    }
  }

  private static String letters(String name) {
    return name.replace("_", "").replace("-", "");
  }

  /** A plain record's {@link StrictRecordReader} sees the names itself. */
  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    return type.isRecord() && Annotations.customize(type) ? new NameReader(standard) : standard;
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    CheckedInstantiator.install(builder, bean.getType(), Misspellings::check);
    return builder;
  }

  private static boolean check(
      JavaType record,
      RecordField field,
      SettableBeanProperty property,
      PropertyValueBuffer values,
      DeserializationContext context) {
    if (!values.hasParameter(property)
        && context.getAttribute(Given.class) instanceof Given given) {
      List<String> own = RecordField.of(record).stream().map(RecordField::name).toList();
      List<String> others = given.names.stream().filter(name -> !own.contains(name)).toList();
      refuse(record, property.getName(), others, context.getParser());
    }
    return false;
  }

  /** Notes an object's names ahead of Jackson's reader, which may pass over them in silence. */
  private static final class NameReader extends DelegatingDeserializer {
    NameReader(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new NameReader(standard);
    }

    /** Its fields are then among those of its holder's object. */
    @Override
    @SuppressWarnings("unchecked") // Both read the same record.
    public ValueDeserializer<Object> unwrappingDeserializer(
        DeserializationContext context, NameTransformer names) {
      return (ValueDeserializer<Object>) _delegatee.unwrappingDeserializer(context, names);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      // After a type's tag, the parser is already inside the object.
      JsonToken token = parser.isExpectedStartObjectToken() ? parser.nextToken() : null;
      if (token == null && !parser.hasToken(JsonToken.PROPERTY_NAME)) {
        return read(parser, List.of(), context);
      }
      List<String> names = new ArrayList<>();
      TokenBuffer copy = context.bufferForInputBuffering(parser);
      copy.writeStartObject();
      for (; parser.hasToken(JsonToken.PROPERTY_NAME); parser.nextToken()) {
        names.add(parser.currentName());
        copy.copyCurrentStructure(parser);
      }
      copy.writeEndObject();
      names.removeAll(requireNonNullElse(getKnownPropertyNames(), List.of()));
      try (JsonParser tokens = copy.asParserOnFirstToken(context)) {
        return read(tokens, names, context);
      }
    }

    private @Nullable Object read(
        JsonParser parser, List<String> names, DeserializationContext context) {
      Object outer = context.getAttribute(Given.class);
      context.setAttribute(Given.class, new Given(names));
      try {
        return _delegatee.deserialize(parser, context);
      } finally {
        context.setAttribute(Given.class, outer);
      }
    }
  }
}
