package dev.skald.core.json;

import java.util.LinkedHashSet;
import java.util.Set;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Jackson's settings, once for each source of JSON. */
final class Mappers {
  private static final int MAX_DEPTH = 500;

  /** For what Skald writes and reads back. */
  static final JsonMapper STORE =
      stored(JsonMapper.builder(factory(MAX_DEPTH, Json.MAX_NAME))).build();

  /** As {@link #STORE}, for the values that have a {@link Seal}. */
  static final JsonMapper STATE =
      stored(KnownTags.builder(factory(MAX_DEPTH, Json.MAX_NAME)))
          .annotationIntrospector(new LosslessAnnotations.ForState())
          // Later modifiers go first, and the next one must see the standard reader.
          .addModule(new SimpleModule("arrays").setDeserializerModifier(new ArrayRecords()))
          .addModule(new SimpleModule("fallbacks").setDeserializerModifier(new OwnFallbacks()))
          .addModule(new SimpleModule("nulls").setSerializerModifier(new OmittedNulls()))
          .addModule(new SimpleModule("derived").setSerializerModifier(new DerivedFields()))
          .addModule(
              new SimpleModule("values").setSerializerModifier(new OwnSerializer.OfJsonValues()))
          .build();

  /** As {@link #STORE}, but {@code ignoreUnknown} has its way, as it had in earlier formats. */
  static final JsonMapper IGNORING =
      STORE.rebuild().annotationIntrospector(new JacksonAnnotationIntrospector()).build();

  // As STORE and STATE, for JSON that has ClassMarks.
  static final JsonMapper MARKED_STORE = marked(STORE);
  static final JsonMapper MARKED_STATE = marked(STATE);

  /** For what Skald's own client sends. */
  static final JsonMapper REQUESTS =
      STORE.rebuild().annotationIntrospector(new RequiredFields()).build();

  private Mappers() {}

  private static JsonMapper marked(JsonMapper plain) {
    return plain
        .rebuild()
        .addModule(MarkedReaders.module())
        .deserializationContexts(new MarkedBuffers())
        .build();
  }

  private static JsonMapper.Builder stored(JsonMapper.Builder builder) {
    return exact(common(builder))
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .annotationIntrospector(new LosslessAnnotations())
        .addHandler(new SkippedFields.Collector())
        .addModule(new SimpleModule("builders").setDeserializerModifier(new BuiltValues()))
        .addModule(records(false))
        .addModule(NoResult.Storage.module())
        .addModule(new SimpleModule("classes").setSerializerModifier(new WholeClasses()))
        .addModule(new SimpleModule("numbers").setSerializerModifier(new ClassMarks.Disguises()));
  }

  private static JsonFactory factory(int maxDepth, int maxName) {
    return new Parsers(
        JsonFactory.builder()
            .rootValueSeparator((String) null)
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .streamReadConstraints(
                StreamReadConstraints.builder()
                    .maxNestingDepth(maxDepth)
                    .maxNameLength(maxName)
                    .build()));
  }

  private static JsonMapper.Builder common(JsonMapper.Builder builder) {
    return builder
        .accessorNaming(new ComponentsOnly())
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
  private static JsonMapper.Builder exact(JsonMapper.Builder builder) {
    return builder
        .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .addModule(new SimpleModule("sets").addAbstractTypeMapping(Set.class, LinkedHashSet.class));
  }

  private static JacksonModule records(boolean strict) {
    return new SimpleModule("records")
        .setDeserializerModifier(
            new ValueDeserializerModifier() {
              @Override
              public BeanDeserializerBuilder updateBuilder(
                  DeserializationConfig config,
                  BeanDescription.Supplier bean,
                  BeanDeserializerBuilder builder) {
                AnnotatedRecords.skipDerived(bean.get(), builder, strict);
                if (bean.getBeanClass().isRecord()) {
                  builder.setValueInstantiator(
                      new AnnotatedRecords(builder.getValueInstantiator(), bean.getType(), strict));
                }
                return builder;
              }

              @Override
              public ValueDeserializer<?> modifyDeserializer(
                  DeserializationConfig config,
                  BeanDescription.Supplier bean,
                  ValueDeserializer<?> standard) {
                return RecordReader.canRead(bean.getBeanClass())
                    ? new RecordReader(bean.getType(), strict)
                    : standard;
              }
            });
  }
}
