package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.jsontype.TypeIdResolver;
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
   * OmittedNulls}, and those that put a fallback in place of a newer build's tag or constant, which
   * the next write would then erase.
   */
  static final class ForState extends LosslessAnnotations {
    private static final long serialVersionUID = 1;

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return JsonInclude.Value.empty();
    }

    @Override
    public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
      Object own = super.findDeserializer(config, annotated);
      return own instanceof Class<?> reader && annotated.getRawType().isEnum()
          ? new OwnFallbacks.Reader((ValueDeserializer<?>) ClassUtil.createInstance(reader, true))
          : own;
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

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      JsonTypeInfo.Value tag = super.findPolymorphicTypeInfo(config, annotated);
      return tag != null
              && tag.getIdType() != JsonTypeInfo.Id.DEDUCTION
              && config instanceof DeserializationConfig
              && annotated instanceof AnnotatedClass
          ? tag.withDefaultImpl(null)
          : tag;
    }
  }

  /** Gives {@code defaultImpl} back its other use: values from before their type had a tag. */
  static final class Untagged extends DeserializationProblemHandler {
    @Override
    public @Nullable JavaType handleMissingTypeId(
        DeserializationContext context, JavaType base, TypeIdResolver ids, String message) {
      JsonTypeInfo tag = Annotations.ofClass(base.getRawClass(), JsonTypeInfo.class);
      return tag != null && base.getRawClass().isAssignableFrom(tag.defaultImpl())
          ? context.constructSpecializedType(base, tag.defaultImpl())
          : null;
    }
  }
}
