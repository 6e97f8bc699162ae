package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.util.ClassUtil;

/**
 * Keeps {@code @JsonInclude} from leaving out of an answer a field whose absence the client would
 * read as another value, such as a {@code Long} of 0. What the application's own filter or
 * serializer hides stays hidden.
 */
final class OmittedValues extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  /** The attribute that is set while an answer is written. */
  static final Object ANSWER = new Object();

  private static final List<Object> ABSENT =
      List.of(Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty());

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    writers.replaceAll(writer -> mayOmit(writer) ? guarded(writer, bean.get()) : writer);
    return writers;
  }

  private static boolean mayOmit(BeanPropertyWriter writer) {
    return writer.getClass() == BeanPropertyWriter.class
        && Omission.followsJacksonsRule(
            writer.getAnnotation(JsonInclude.class),
            writer.getContextAnnotation(JsonInclude.class));
  }

  /**
   * A field that is never read stays omitted. So does a class's null, which its setter may not
   * take.
   */
  private static BeanPropertyWriter guarded(BeanPropertyWriter writer, BeanDescription bean) {
    PropertyName name = writer.getFullName();
    if (!bean.isRecordType()) {
      return bean.findProperties().stream()
              .anyMatch(property -> property.hasName(name) && property.couldDeserialize())
          ? new Writer(writer, name, value -> value == null || isInitial(value, writer, bean))
          : writer;
    }
    for (RecordField field : RecordField.of(bean.getType())) {
      if (field.name().equals(writer.getName())) {
        Omission omission =
            Omission.of(
                field,
                writer.getAnnotation(JsonInclude.class),
                writer.getContextAnnotation(JsonInclude.class));
        return new Writer(writer, name, value -> isAssumed(value, field, omission));
      }
    }
    return writer;
  }

  /** An ordinary class's absent field stays as it is in a new instance. */
  private static boolean isInitial(Object value, BeanPropertyWriter field, BeanDescription bean) {
    try {
      Object fresh = bean.instantiateBean(true);
      return fresh == null
          ? isBlank(value, field.getType())
          : RoundTrip.same(value, field.getMember().getValue(fresh));
    } catch (RuntimeException hasNone) {
      return false;
    }
  }

  /** Whether {@link AnswerRecords} gives an absent field that value. */
  private static boolean isAssumed(@Nullable Object value, RecordField field, Omission omission) {
    if (omission == Omission.OF_A_STRAY_NULL) {
      return field.added() == null;
    }
    if (AnswerRecords.isEmptyIfOmitted(field)) {
      return value != null && isEmpty(value);
    }
    return value == null || isBlank(value, field.type());
  }

  /** Whether Jackson passes it to a constructor in place of an absent field. */
  private static boolean isBlank(Object value, JavaType type) {
    return type.isPrimitive()
        ? ClassUtil.defaultValue(type.getRawClass()).equals(value)
        : !type.isJavaLangObject() && ABSENT.stream().anyMatch(empty -> empty.equals(value));
  }

  private static boolean isEmpty(Object value) {
    return switch (value) {
      case String text -> text.isEmpty();
      case Collection<?> items -> items.isEmpty();
      case Map<?, ?> map -> map.isEmpty();
      default -> value.getClass().isArray() && Array.getLength(value) == 0;
    };
  }

  private static final class Writer extends BeanPropertyWriter {
    private final Predicate<@Nullable Object> goesWithoutSaying;

    Writer(
        BeanPropertyWriter standard,
        PropertyName name,
        Predicate<@Nullable Object> goesWithoutSaying) {
      super(standard, name);
      this.goesWithoutSaying = goesWithoutSaying;
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new Writer(this, name, goesWithoutSaying);
    }

    @Override
    public void serializeAsProperty(Object owner, JsonGenerator out, SerializationContext context)
        throws Exception {
      int before = out.streamWriteContext().getEntryCount();
      super.serializeAsProperty(owner, out, context);
      if (out.streamWriteContext().getEntryCount() == before
          && context.getAttribute(ANSWER) != null) {
        Object value = get(owner);
        if (!goesWithoutSaying.test(value)) {
          write(value, out, context);
        }
      }
    }

    private void write(@Nullable Object value, JsonGenerator out, SerializationContext context) {
      if (value == null) {
        out.writeName(_name).writeNull();
        return;
      }
      ValueSerializer<Object> writer =
          _serializer != null
              ? _serializer
              : _findAndAddDynamic(_dynamicSerializers, value.getClass(), context);
      if (!writer.getClass().getName().startsWith("tools.jackson.")
          && writer.isEmpty(context, value)) {
        return;
      }
      out.writeName(_name);
      if (_typeSerializer == null) {
        writer.serialize(value, out, context);
      } else {
        writer.serializeWithType(value, out, context, _typeSerializer);
      }
    }
  }
}
