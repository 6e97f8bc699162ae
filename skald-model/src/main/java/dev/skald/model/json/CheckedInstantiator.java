package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import dev.skald.api.Unknown;
import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.util.ClassUtil;

/** Shows each of a record's fields to a {@link Check} just before Jackson makes the record. */
final class CheckedInstantiator extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  /** It may throw, or assign the field a value in {@code given}. */
  interface Check {
    /** Returns whether the record is to be {@linkplain #lacking noted} as lacking the field. */
    boolean check(
        JavaType record,
        RecordField field,
        SettableBeanProperty property,
        PropertyValueBuffer given,
        DeserializationContext context);
  }

  private record Lack(Object record, String field) {}

  private final JavaType type;
  private final transient Check check;
  private final transient Constructor<?> canonical;
  private final transient Map<String, RecordField> fields;

  private CheckedInstantiator(ValueInstantiator standard, JavaType type, Check check) {
    super(standard);
    this.type = type;
    this.check = check;
    canonical = StrictRecordReader.canonicalConstructor(type.getRawClass());
    fields =
        RecordField.of(type).stream()
            .collect(Collectors.toMap(RecordField::name, field -> field, (first, next) -> first));
  }

  /** Does nothing unless the type is a record. */
  static void install(BeanDeserializerBuilder builder, JavaType type, Check check) {
    if (type.isRecordType()) {
      builder.setValueInstantiator(
          new CheckedInstantiator(builder.getValueInstantiator(), type, check));
    }
  }

  /** A field that the record which was made last lacked, if that record is this one. */
  @SuppressWarnings("ReferenceEquality") // An equal record may have been given the field.
  static @Nullable String lacking(Object record, DeserializationContext context) {
    return context.getAttribute(Lack.class) instanceof Lack lack && lack.record() == record
        ? lack.field()
        : null;
  }

  @Override
  public ValueInstantiator createContextual(
      DeserializationContext context, BeanDescription.Supplier bean) {
    return new CheckedInstantiator(delegate().createContextual(context, bean), type, check);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context,
      SettableBeanProperty[] properties,
      PropertyValueBuffer given) {
    String lacking = null;
    for (SettableBeanProperty property : properties) {
      RecordField field = fieldOf(property);
      if (field != null && check.check(type, field, property, given, context)) {
        lacking = field.name();
      }
      if (property.getType().hasRawClass(Unknown.class)) {
        given.assignParameter(property, Unknown.NONE);
      }
      zeroIfAbsent(property, given);
    }
    Object record = delegate().createFromObjectWith(context, properties, given);
    if (lacking != null) {
      context.setAttribute(Lack.class, new Lack(record, lacking));
    }
    return record;
  }

  /** Null for a parameter that does not come from a field of the JSON. */
  private @Nullable RecordField fieldOf(SettableBeanProperty property) {
    RecordField field = fields.get(property.getName());
    if (field == null
        && property.getMember() instanceof AnnotatedParameter parameter
        && parameter.getMember().equals(canonical)) {
      String component = type.getRawClass().getRecordComponents()[parameter.getIndex()].getName();
      field = fields.get(RecordField.jsonNames(type.getRawClass()).get(component));
    }
    boolean read =
        field != null
            && field.type().hasRawClass(property.getType().getRawClass())
            && property.getInjectableValueId() == null
            && property.getAnnotation(JsonAnySetter.class) == null
            && property.getAnnotation(JsonBackReference.class) == null;
    return read ? field : null;
  }

  /** Jackson 3.1, which Spring Boot supplies, would take an absent primitive for null and fail. */
  private static void zeroIfAbsent(SettableBeanProperty property, PropertyValueBuffer given) {
    if (property.getType().isPrimitive()
        && !given.hasParameter(property)
        && !property.isRequired()
        && property.getInjectableValueId() == null
        && property.getAnnotation(JsonDeserialize.class) == null) {
      given.assignParameter(property, ClassUtil.defaultValue(property.getType().getRawClass()));
    }
  }
}
