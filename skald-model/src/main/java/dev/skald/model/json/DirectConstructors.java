package dev.skald.model.json;

import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;

/**
 * Calls constructors by reflection. Jackson adapts a method handle anew for each value, which takes
 * longer than all the rest of reading a short answer.
 */
final class DirectConstructors extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    if (builder.getValueInstantiator() instanceof StdValueInstantiator standard
        && standard.getClass() == StdValueInstantiator.class
        && standard.getWithArgsCreator() instanceof AnnotatedConstructor creator
        && creator.getAnnotated().trySetAccessible()) {
      builder.setValueInstantiator(new Direct(standard, creator.getAnnotated()));
    }
    return builder;
  }

  private static final class Direct extends StdValueInstantiator {
    private final Constructor<?> constructor;

    Direct(StdValueInstantiator standard, Constructor<?> constructor) {
      super(standard);
      this.constructor = constructor;
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException | IllegalArgumentException failed) {
        throw rewrapCtorProblem(context, failed);
      }
    }
  }
}
