package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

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

  /**
   * A property that a method derives is written, so it must be passed over when read. So is a final
   * field that a client sends, unless it is a collection: the class has set that field itself.
   */
  static void skipDerived(BeanDescription bean, BeanDeserializerBuilder builder, boolean strict) {
    for (BeanPropertyDefinition property : bean.findProperties()) {
      boolean fixed =
          strict
              && property.getMutator() instanceof AnnotatedField field
              && Modifier.isFinal(field.getModifiers())
              && !field.getType().isContainerType();
      if (fixed) {
        builder.removeProperty(property.getFullName());
      }
      if (fixed || (property.hasGetter() && property.getMutator() == null)) {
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
    String missing = null;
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
      } else if (!strict && !given.hasParameter(property)) {
        JsonInclude own = property.getAnnotation(JsonInclude.class);
        JsonInclude ofRecord = property.getContextAnnotation(JsonInclude.class);
        Omission omission = Omission.of(field, own, ofRecord);
        boolean omittedNull =
            field.optional()
                && Omission.ofEveryNull(own, ofRecord)
                && OmittedNulls.isBeyondInitialState(
                    context, context.getParser().streamReadContext());
        boolean added =
            omission == Omission.NEVER
                || (context.getAttribute(Seal.ATTRIBUTE) != null && !omittedNull);
        missing = missing == null && added ? field.name() : missing;
        Object value = valueOfAbsent(field, omission, added, context);
        if (value != null || omission == Omission.NEVER) {
          given.assignParameter(property, value);
        }
      }
    }
    zeroAbsentPrimitives(properties, given);
    Object record = delegate().createFromObjectWith(context, properties, given);
    SkippedFields skipped = SkippedFields.of(context);
    if (skipped != null) {
      skipped.made(record, missing);
    }
    return record;
  }

  /** Jackson 3.1, which Spring Boot supplies, would take them for nulls and fail. */
  private static void zeroAbsentPrimitives(
      SettableBeanProperty[] properties, PropertyValueBuffer given) {
    for (SettableBeanProperty property : properties) {
      if (property.getType().isPrimitive()
          && !given.hasParameter(property)
          && !property.isRequired()
          && property.getInjectableValueId() == null
          && property.getAnnotation(JsonDeserialize.class) == null) {
        given.assignParameter(property, ClassUtil.defaultValue(property.getType().getRawClass()));
      }
    }
  }

  /**
   * {@code added} says that the field can't have been omitted. Null stands for whatever value is
   * omitted, where the field has one.
   */
  private @Nullable Object valueOfAbsent(
      RecordField field, Omission omission, boolean added, DeserializationContext context) {
    if (added && omission != Omission.OF_A_VALUE) {
      return MissingFields.valueFor(type, field, context);
    }
    return added || omission == Omission.OF_A_STRAY_NULL
        ? MissingFields.statedValue(type, field, context)
        : null;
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

  private JacksonException problem(DeserializationContext context, RecordField field, String what) {
    return Problems.field(context.getParser(), what).prependPath(type, field.name());
  }
}
