package dev.skald.model.json;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads services' answers and webhooks' events for the application. Fields that its type lacks are
 * ignored, but no value is made up, such as 0 for an amount that is missing.
 */
public final class OutsideJson {
  private static final JsonMapper MAPPER =
      JsonMappers.LENIENT
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .withCoercionConfig(
              LocalDate.class,
              date -> date.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
          .addModule(OtherSpellings.module())
          .addModule(new SimpleModule("checks").setDeserializerModifier(new Checks()))
          .build();

  private OutsideJson() {}

  /** Reads a body in the character set that its {@code Content-Type} declares. */
  public static <T> T read(byte[] body, @Nullable String contentType, Class<T> type) {
    return read(DeclaredCharset.inUnicode(body, contentType), type);
  }

  /** Throws a {@link BadJsonException} unless the JSON says what the value is. */
  public static <T> T read(byte[] json, Class<T> type) {
    if (Json.isBlank(json) && type.isRecord() && type.getRecordComponents().length > 0) {
      throw new BadJsonException("The body is empty");
    }
    Object plain = PlainReader.LENIENT.read(Json.plainType(type), json);
    return type.isInstance(plain) ? type.cast(plain) : Json.read(MAPPER.readerFor(type), json);
  }

  private static final class Checks extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> standard) {
      if (bean.getBeanClass().isPrimitive()) {
        return new Required(standard);
      }
      return NumberedTimes.guard(bean.getBeanClass(), standard);
    }
  }

  /** Some versions of Jackson refuse a primitive that is null, but not one that is missing. */
  private static final class Required extends DelegatingDeserializer {
    Required(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Required(standard);
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) {
      return context.reportInputMismatch(handledType(), "It is missing");
    }
  }
}
