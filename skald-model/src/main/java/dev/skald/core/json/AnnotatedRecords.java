package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Gives a record that Jackson reads, because of its annotations, the same required fields and
 * defaults that {@link RecordReader} gives the rest.
 */
final class AnnotatedRecords extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private final JavaType type;
  private final boolean strict;
  private final transient Map<String, RecordField> fields;

  AnnotatedRecords(ValueInstantiator standard, JavaType type, boolean strict) {
    super(standard);
    this.type = type;
    this.strict = strict;
    fields =
        RecordField.of(type).stream()
            .collect(Collectors.toMap(RecordField::name, field -> field, (first, next) -> first));
  }

  /** A property that a method derives is written, so it must be passed over when read. */
  static void skipDerived(BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (property.hasGetter() && property.getMutator() == null) {
        builder.addIgnorable(property.getName());
      }
    }
  }

  @Override
  public ValueInstantiator createContextual(
      DeserializationContext context, BeanDescription.Supplier bean) {
    return new AnnotatedRecords(delegate().createContextual(context, bean), type, strict);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context,
      SettableBeanProperty[] properties,
      PropertyValueBuffer given) {
    for (SettableBeanProperty property : properties) {
      RecordField field = fieldOf(property);
      if (field == null) {
        continue;
      }
      if (strict && !field.optional()) {
        if (!given.hasParameter(property)) {
          throw problem(context, field, "is required");
        } else if (given.getParameter(context, property) == null) {
          throw problem(context, field, "must not be null");
        }
      } else if (!strict && !given.hasParameter(property) && !mayBeOmitted(property)) {
        given.assignParameter(property, MissingFields.valueFor(type, field, context));
      }
    }
    return delegate().createFromObjectWith(context, properties, given);
  }

  /** Null for a parameter that does not come from a field of the JSON. */
  private @Nullable RecordField fieldOf(SettableBeanProperty property) {
    RecordField field = fields.get(property.getName());
    boolean read =
        field != null
            && field.type().hasRawClass(property.getType().getRawClass())
            && !property.isIgnorable()
            && property.getAnnotation(JsonAnySetter.class) == null
            && property.getAnnotation(JsonBackReference.class) == null;
    return read ? field : null;
  }

  /** With {@code @JsonInclude}, a field's absence is how its null or empty value is written. */
  private static boolean mayBeOmitted(SettableBeanProperty property) {
    JsonInclude include = property.getAnnotation(JsonInclude.class);
    include = include != null ? include : property.getContextAnnotation(JsonInclude.class);
    if (include == null || include.value() == JsonInclude.Include.ALWAYS) {
      return false;
    }
    // A primitive is never null or empty, so only a new one can be missing.
    return !property.getType().isPrimitive()
        || include.value() == JsonInclude.Include.NON_DEFAULT
        || include.value() == JsonInclude.Include.CUSTOM;
  }

  private JacksonException problem(DeserializationContext context, RecordField field, String what) {
    return Problems.field(context.getParser(), what).prependPath(type, field.name());
  }
}
