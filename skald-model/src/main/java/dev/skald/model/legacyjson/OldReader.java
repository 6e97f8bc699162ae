package dev.skald.model.legacyjson;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.introspect.AccessorNamingStrategy;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Reads a value with Jackson, set up as it was when the value was written. */
public final class OldReader {
  /**
   * What the JSON does not hold.
   *
   * @param initial gives a new copy of the initial state, or null if the value is no state
   * @param added gives what the text of an {@code @Added} stands for
   * @param presentVoid the instance of {@code Void} that was stored as {@code true}
   */
  public record Defaults(
      Supplier<@Nullable Object> initial,
      BiFunction<JavaType, String, @Nullable Object> added,
      @Nullable Object presentVoid) {}

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .accessorNaming(new ComponentsOnly())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(EnumFeature.WRITE_ENUMS_USING_TO_STRING, EnumFeature.READ_ENUMS_USING_TO_STRING)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
          .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .addHandler(new UnknownFields())
          .addModule(
              new SimpleModule("values")
                  .addAbstractTypeMapping(Set.class, LinkedHashSet.class)
                  .addDeserializer(Void.class, new VoidReader())
                  .setDeserializerModifier(new Records()))
          .build();

  private static final JsonMapper MARKED =
      MAPPER
          .rebuild()
          .addModule(MarkedReaders.module())
          .deserializationContexts(new MarkedBuffers())
          .build();

  /** JDK 25.0.3 miscompiles Jackson's detection of the encoding of a shorter document. */
  private static final int SHORTEST = 4;

  private OldReader() {}

  /** Reads JSON that has no version tag. Throws an {@link OldJsonException} if it can't. */
  public static Reading read(byte[] stored, JavaType type, OldHeader.Form form, Defaults defaults) {
    byte[] json = stored.length < SHORTEST ? padded(stored) : stored;
    Reading reading =
        new Reading(json, type, form, defaults, OldHeader.hasEveryField(stored, form));
    try {
      ObjectReader reader =
          ClassMarks.anyIn(json)
              ? MARKED.readerFor(type).withAttribute(ClassMarks.class, new ClassMarks(json))
              : MAPPER.readerFor(type);
      reading.value = reader.withAttribute(Reading.class, reading).readValue(json);
      return reading;
    } catch (JacksonException e) {
      throw e.getCause() instanceof OldJsonException own ? own : worded(e);
    } catch (NumberFormatException hugeExponent) {
      throw new OldJsonException("The value has a number that is out of range");
    }
  }

  private static byte[] padded(byte[] json) {
    return ((json.length == 0 ? "{}" : new String(json, UTF_8)) + "\n".repeat(SHORTEST))
        .getBytes(UTF_8);
  }

  /** Reads the text of an {@code @Added} as earlier releases did. */
  static @Nullable Object readAlone(String json, JavaType type) {
    Defaults none = new Defaults(() -> null, (field, added) -> readAlone(added, field), null);
    return read(json.getBytes(UTF_8), type, OldHeader.Form.MESSAGE, none).value();
  }

  private static OldJsonException worded(JacksonException e) {
    String path =
        e.getPath().stream()
            .map(
                step ->
                    step.getPropertyName() == null ? "" + step.getIndex() : step.getPropertyName())
            .collect(Collectors.joining("."));
    String why = "is not valid: " + e.getOriginalMessage();
    return path.isEmpty()
        ? new OldJsonException("The value " + why)
        : OldJsonException.field(path, why);
  }

  private static final class Records extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        BeanDeserializerBuilder builder) {
      AnnotatedRecords.skipDerived(bean.get(), builder);
      if (bean.getBeanClass().isRecord()) {
        builder.setValueInstantiator(
            new AnnotatedRecords(builder.getValueInstantiator(), bean.getType()));
      }
      return builder;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> standard) {
      return bean.getBeanClass().isRecord() && !Annotations.customize(bean.getBeanClass())
          ? new RecordReader(bean.getType())
          : standard;
    }
  }

  private static final class UnknownFields extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> reader,
        Object owner,
        String name) {
      if (!(owner instanceof Record)) {
        return false; // A rename in an ordinary class would go unnoticed.
      }
      Reading.of(context).skipped(owner, name);
      parser.skipChildren();
      return true;
    }
  }

  private static final class VoidReader extends ValueDeserializer<Void> {
    @Override
    public @Nullable Void deserialize(JsonParser in, DeserializationContext context) {
      boolean present = in.hasToken(JsonToken.VALUE_TRUE);
      in.skipChildren();
      return present ? (Void) Reading.of(context).defaults.presentVoid() : null;
    }
  }

  /** Keeps a record's helpers, such as {@code isEmpty()}, from being fields. */
  private static final class ComponentsOnly extends DefaultAccessorNamingStrategy.Provider {
    private static final long serialVersionUID = 1;

    @Override
    public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass record) {
      return new AccessorNamingStrategy.Base() {
        @Override
        public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
          return Arrays.stream(record.getRawType().getRecordComponents())
                  .anyMatch(component -> component.getName().equals(name))
              ? name
              : null;
        }
      };
    }
  }
}
