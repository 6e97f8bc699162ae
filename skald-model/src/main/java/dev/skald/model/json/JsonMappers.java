package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.Nulls;
import dev.skald.api.Unknown;
import java.util.LinkedHashSet;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.ContextAttributes;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** Jackson's settings, once for each party that Skald exchanges JSON with. */
final class JsonMappers {
  static final int MAX_CLIENT_DEPTH = 64;
  static final int MAX_DEPTH = 500;

  /** Reads clients' bodies: nothing is guessed. */
  static final JsonMapper FROM_CLIENTS =
      exact(factory(MAX_CLIENT_DEPTH, Json.MAX_NAME))
          .deserializationContexts(new SignedZeroBuffers())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .changeDefaultNullHandling(nulls -> nulls.withContentNulls(Nulls.FAIL))
          .addModule(NullableUnwrapped.module())
          .addModule(new SimpleModule("items").setDeserializerModifier(new NullItems()))
          .addModule(new SimpleModule("records").setDeserializerModifier(new StrictRecords()))
          .addModule(CompositeKeys.module())
          .addModule(OtherSpellings.module())
          .addModule(QuotedNumbers.module())
          .addModule(StrictScalars.module())
          .build();

  /** Writes Skald's own documents. */
  static final JsonMapper PLAIN = writing().build();

  /** Writes the application's results and states for clients. */
  static final JsonMapper TO_CLIENTS =
      writing()
          .annotationIntrospector(Inclusion.inAnswers())
          .defaultAttributes(
              ContextAttributes.getEmpty().withSharedAttribute(KeyWriter.IN_ANSWER, true))
          .addModule(CompositeKeys.module())
          .addModule(new SimpleModule("arguments").setSerializerModifier(new OpenArguments()))
          .build();

  /** Writes what the Java client sends. */
  static final JsonMapper TO_NODES =
      writing()
          .annotationIntrospector(Inclusion.inRequests())
          .addModule(CompositeKeys.module())
          .build();

  /** Made only if a cluster needs it. */
  static final class Format4 {
    static final JsonMapper EVENTS =
        TO_NODES.rebuild().annotationIntrospector(Inclusion.inEventsOfFormat4()).build();

    private Format4() {}
  }

  static final JsonMapper TO_SERVICES = ServiceJson.configure(writing()).build();

  /** For JSON that is passed on: a fraction keeps its digits. */
  static final JsonMapper TREE =
      common(factory(MAX_DEPTH, StreamReadConstraints.DEFAULT_MAX_NAME_LEN))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Reads other systems' answers. A service that has taken the money can't be asked for UTF-8. */
  static final JsonMapper LENIENT =
      common(new Parsers(limits(MAX_DEPTH, StreamReadConstraints.DEFAULT_MAX_NAME_LEN), true))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addModule(
              new SimpleModule("constructors").setDeserializerModifier(new DirectConstructors()))
          .build();

  @JsonIgnoreType
  private interface NeverShown {}

  private JsonMappers() {}

  private static JsonMapper.Builder writing() {
    return exact(factory(MAX_DEPTH, Json.MAX_NAME))
        .addModule(new SimpleModule("void").addSerializer(Void.class, new VoidAsNull()));
  }

  private static JsonFactory factory(int maxDepth, int maxName) {
    return new Parsers(limits(maxDepth, maxName));
  }

  private static JsonFactoryBuilder limits(int maxDepth, int maxName) {
    return JsonFactory.builder()
        .rootValueSeparator((String) null)
        .recyclerPool(JsonRecyclerPools.threadLocalPool())
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(maxName)
                .build());
  }

  private static JsonMapper.Builder common(JsonFactory factory) {
    return JsonMapper.builder(factory)
        .accessorNaming(new ComponentsOnly())
        .addMixIn(Unknown.class, NeverShown.class)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(EnumFeature.WRITE_ENUMS_USING_TO_STRING, EnumFeature.READ_ENUMS_USING_TO_STRING)
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY);
  }

  /**
   * A decimal keeps its digits even where no type is declared, a set keeps its order, and a class's
   * final field is filled like any other.
   */
  static JsonMapper.Builder exact(JsonFactory factory) {
    return common(factory)
        .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .addModule(new SimpleModule("sets").addAbstractTypeMapping(Set.class, LinkedHashSet.class));
  }

  /** A conditional step that ran and has no result gives an instance of {@code Void}. */
  private static final class VoidAsNull extends ValueSerializer<Void> {
    @Override
    public void serialize(Void present, JsonGenerator out, SerializationContext context) {
      out.writeNull();
    }
  }
}
