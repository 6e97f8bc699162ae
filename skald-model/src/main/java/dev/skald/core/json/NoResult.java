package dev.skald.core.json;

import java.lang.reflect.Constructor;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Lets the {@code Optional} of a conditional step be present when the step ran and has no result.
 * Plans see such a step as an {@code Optional<Void>}, whose {@code map} casts what it holds to
 * {@code Void}, so nothing but an instance of that will do.
 */
public final class NoResult {
  public static final Object INSTANCE = newVoid();

  /** The attribute that is set while JSON is written for others, who see it as null. */
  static final Object SHOWN = new Object();

  private static final Optional<Object> RAN = Optional.of(INSTANCE);

  private NoResult() {}

  /** Stores it as {@code true}, which older releases read as null, like anything else. */
  static final class Storage {
    private Storage() {}

    static JacksonModule module() {
      return new SimpleModule("void")
          .addSerializer(
              Void.class,
              new ValueSerializer<>() {
                @Override
                public void serialize(
                    Void present, JsonGenerator out, SerializationContext context) {
                  if (context.getAttribute(SHOWN) == null) {
                    out.writeBoolean(true);
                  } else {
                    out.writeNull();
                  }
                }
              })
          .addDeserializer(
              Void.class,
              new ValueDeserializer<Void>() {
                @Override
                public @Nullable Void deserialize(JsonParser in, DeserializationContext context) {
                  boolean present = in.hasToken(JsonToken.VALUE_TRUE);
                  in.skipChildren();
                  return present ? (Void) INSTANCE : null;
                }
              });
    }
  }

  /** As a saga's own result it is empty, so that clients see null. */
  public static @Nullable Object hidden(@Nullable Object value) {
    return RAN.equals(value) ? Optional.empty() : value;
  }

  /** Makes it as deserialization would. The compiler warns of any direct use of that factory. */
  private static Object newVoid() {
    try {
      Class<?> type = Class.forName("sun.reflect.ReflectionFactory");
      Object factory = type.getMethod("getReflectionFactory").invoke(null);
      Object constructor =
          type.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(factory, Void.class, Object.class.getConstructor());
      return ((Constructor<?>) constructor).newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Skald needs the module jdk.unsupported", e);
    }
  }
}
