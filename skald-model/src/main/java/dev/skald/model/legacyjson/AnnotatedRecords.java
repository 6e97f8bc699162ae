package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.Unknown;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Gives a record that Jackson reads, because of its annotations, the same defaults that {@link
 * RecordReader} gives the rest.
 */
final class AnnotatedRecords extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private final JavaType type;
  private final transient Map<String, RecordField> fields;

  AnnotatedRecords(ValueInstantiator standard, JavaType type) {
    super(standard);
    this.type = type;
    fields =
        RecordField.of(type).stream()
            .collect(Collectors.toMap(RecordField::name, field -> field, (first, next) -> first));
  }

  /** A property that a method derives was written, so it must be passed over when read. */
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
    return new AnnotatedRecords(delegate().createContextual(context, bean), type);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context,
      SettableBeanProperty[] properties,
      PropertyValueBuffer given) {
    Reading reading = Reading.of(context);
    String missing = null;
    for (SettableBeanProperty property : properties) {
      RecordField field = fieldOf(property);
      if (field != null && !given.hasParameter(property)) {
        JsonInclude own = property.getAnnotation(JsonInclude.class);
        JsonInclude ofRecord = property.getContextAnnotation(JsonInclude.class);
        Omission omission = Omission.of(field, own, ofRecord);
        boolean omittedNull =
            field.optional()
                && Omission.ofEveryNull(own, ofRecord)
                && (!reading.form.isDocument() || inList(context.getParser().streamReadContext()));
        boolean isUnknown = field.type().hasRawClass(Unknown.class);
        boolean added = omission == Omission.NEVER || (reading.hasEveryField && !omittedNull);
        missing = missing == null && added && !isUnknown ? field.name() : missing;
        Object value = isUnknown ? Unknown.NONE : valueOfAbsent(field, omission, added, context);
        if (value != null || omission == Omission.NEVER) {
          given.assignParameter(property, value);
        }
      }
    }
    zeroAbsentPrimitives(properties, given);
    Object record = delegate().createFromObjectWith(context, properties, given);
    reading.made(record, missing);
    return record;
  }

  /** Format 3 omitted a null wherever no initial state reaches. */
  private static boolean inList(@Nullable TokenStreamContext place) {
    return place != null && (place.inArray() || inList(place.getParent()));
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
}
