package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.model.value.Nullability;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads a client's unwrapped record as null if the JSON has none of its fields. It must be
 * {@code @Nullable} or in an {@code Optional}.
 */
final class NullableUnwrapped extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private NullableUnwrapped() {}

  /** Add it before other modifiers of records, since Jackson runs the first one last. */
  static JacksonModule module() {
    return new SimpleModule("unwrapped").setDeserializerModifier(new NullableUnwrapped());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    return bean.getType().isRecordType() ? new Reader(standard, NameTransformer.NOP) : standard;
  }

  /** A constructor that is written out need not repeat its component's {@code @Nullable}. */
  private static boolean isOptional(AnnotatedParameter parameter) {
    if (!(parameter.getMember() instanceof Executable creator)) {
      return false;
    }
    Parameter declared = creator.getParameters()[parameter.getIndex()];
    Class<?> owner = creator.getDeclaringClass();
    return declared.getType() == Optional.class
        || declared.getAnnotatedType().isAnnotationPresent(Nullable.class)
        || (owner.isRecord()
            && Stream.of(owner.getRecordComponents())
                .anyMatch(
                    component ->
                        component.getName().equals(declared.getName())
                            && Nullability.isNullable(component)));
  }

  private static final class Reader extends DelegatingDeserializer {
    private final NameTransformer prefix;
    private volatile @Nullable Set<String> names;

    Reader(ValueDeserializer<?> standard, NameTransformer prefix) {
      super(standard);
      this.prefix = prefix;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard, prefix);
    }

    @Override
    public ValueDeserializer<Object> unwrappingDeserializer(
        DeserializationContext context, NameTransformer outer) {
      return new Reader(
          _delegatee.unwrappingDeserializer(context, outer),
          NameTransformer.chainedTransformer(outer, prefix));
    }

    /** It steps aside for a record in any other place. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      Reader placed = (Reader) super.createContextual(context, property);
      if (property == null
          || !(property.getMember() instanceof AnnotatedParameter parameter)
          || !parameter.hasAnnotation(JsonUnwrapped.class)
          || !parameter.getAnnotation(JsonUnwrapped.class).enabled()) {
        return placed._delegatee;
      }
      return isOptional(parameter) ? placed : placed._delegatee;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      Set<String> known = names;
      if (known == null) {
        known = findNames();
        names = known;
      }
      if (known.isEmpty() || !parser.isExpectedStartObjectToken()) {
        return _delegatee.deserialize(parser, context);
      }
      TokenBuffer fields = context.bufferAsCopyOfValue(parser);
      try (JsonParser search = fields.asParserOnFirstToken(context);
          JsonParser again = fields.asParserOnFirstToken(context)) {
        while (search.nextName() != null) {
          if (known.contains(search.currentName())) {
            return _delegatee.deserialize(again, context);
          }
          search.nextToken();
          search.skipChildren();
        }
      }
      return null;
    }

    /** Every name that might give it a field, or none if they are not known. */
    private Set<String> findNames() {
      Class<?> record = handledType();
      Map<String, SentForms.Field> sent = SentForms.fieldsOf(Json.type(record));
      if (sent == null
          || Annotations.elements(record)
              .anyMatch(part -> part.isAnnotationPresent(JsonAnySetter.class))) {
        return Set.of();
      }
      Set<String> found = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      sent.keySet().forEach(name -> found.add(prefix.transform(name)));
      for (RecordField field : RecordField.of(Json.type(record))) {
        found.add(prefix.transform(field.name()));
        found.addAll(field.aliasesIn(record));
      }
      return Collections.unmodifiableSet(found);
    }
  }
}
