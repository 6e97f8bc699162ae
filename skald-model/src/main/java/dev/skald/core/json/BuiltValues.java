package dev.skald.core.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BuilderBasedDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/** Gives the {@link SkippedFields} of a builder to what it builds, which is what gets written. */
final class BuiltValues extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** What the built class only derives is written, so its builder must pass over it. */
  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder reader) {
    AnnotatedMethod build = reader.getBuildMethod();
    if (build != null
        && reader.getAnySetter() == null
        && !Annotations.ignoresUnknown(bean.getBeanClass())) {
      for (BeanPropertyDefinition property :
          Annotations.describe(build.getRawReturnType()).findProperties()) {
        if (property.hasGetter()
            && property.getMutator() == null
            && !reader.hasProperty(property.getFullName())) {
          reader.addIgnorable(property.getName());
        }
      }
    }
    return reader;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    return standard instanceof BuilderBasedDeserializer
            && Annotations.ignoresUnknown(bean.getBeanClass())
        ? new Reader(standard, bean.getBeanClass())
        : standard;
  }

  private static final class Reader extends DelegatingDeserializer {
    private final Class<?> builder;

    Reader(ValueDeserializer<?> standard, Class<?> builder) {
      super(standard);
      this.builder = builder;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard, builder);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      SkippedFields skipped = SkippedFields.of(context);
      int before = skipped == null ? 0 : skipped.ignoredSoFar();
      Object built = super.deserialize(parser, context);
      if (skipped != null && built != null) {
        skipped.refile(before, builder, built);
      }
      return built;
    }
  }
}
