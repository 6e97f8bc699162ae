package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.ClassUtil;

/** Hides from Jackson the annotation that has it pass over stored fields unseen. */
class LosslessAnnotations extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated annotated) {
    return super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
  }

  /**
   * For values that are written back, it also hides those that omit fields, but see {@link
   * OmittedNulls}, and those that put a fallback in place of a newer build's constant, which the
   * next write would then erase.
   */
  static final class ForState extends LosslessAnnotations {
    private static final long serialVersionUID = 1;

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return JsonInclude.Value.empty();
    }

    @Override
    public @Nullable Object findSerializer(MapperConfig<?> config, Annotated annotated) {
      return traced(super.findSerializer(config, annotated), typeOf(annotated));
    }

    @Override
    public @Nullable Object findContentSerializer(MapperConfig<?> config, Annotated annotated) {
      return traced(
          super.findContentSerializer(config, annotated), typeOf(annotated).getContentType());
    }

    private static @Nullable Object traced(@Nullable Object own, @Nullable JavaType type) {
      return own instanceof Class<?> writer
              && type != null
              && !type.isEnumType()
              && !Annotations.isJdk(type.getRawClass())
          ? new OwnSerializer((ValueSerializer<?>) ClassUtil.createInstance(writer, true))
          : own;
    }

    @Override
    public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
      return guarded(super.findDeserializer(config, annotated), typeOf(annotated));
    }

    @Override
    public @Nullable Object findContentDeserializer(MapperConfig<?> config, Annotated annotated) {
      return guarded(
          super.findContentDeserializer(config, annotated), typeOf(annotated).getContentType());
    }

    @Override
    public @Nullable Object findKeyDeserializer(MapperConfig<?> config, Annotated annotated) {
      Object own = super.findKeyDeserializer(config, annotated);
      JavaType key = typeOf(annotated).getKeyType();
      return own instanceof Class<?> reader && OwnFallbacks.hasConstants(key)
          ? new OwnFallbacks.KeyReader((KeyDeserializer) ClassUtil.createInstance(reader, true))
          : own;
    }

    private static @Nullable Object guarded(@Nullable Object own, @Nullable JavaType type) {
      return own instanceof Class<?> reader && OwnFallbacks.hasConstants(type)
          ? new OwnFallbacks.Reader((ValueDeserializer<?>) ClassUtil.createInstance(reader, true))
          : own;
    }

    private static JavaType typeOf(Annotated annotated) {
      JavaType type =
          annotated instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
              ? setter.getParameterType(0)
              : annotated.getType();
      return type == null ? TypeFactory.unknownType() : type;
    }

    @Override
    public JsonFormat.@Nullable Value findFormat(MapperConfig<?> config, Annotated annotated) {
      JsonFormat.Value format = super.findFormat(config, annotated);
      return format == null
          ? null
          : format
              .withoutFeature(JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
              .withoutFeature(JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);
    }
  }
}
