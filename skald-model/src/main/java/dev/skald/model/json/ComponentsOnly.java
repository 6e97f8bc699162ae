package dev.skald.model.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AccessorNamingStrategy;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.DefaultAccessorNamingStrategy;

/** Keeps a record's helpers, such as {@code isEmpty()}, from becoming fields. */
final class ComponentsOnly extends DefaultAccessorNamingStrategy.Provider {
  private static final long serialVersionUID = 1;

  @Override
  public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass record) {
    return new AccessorNamingStrategy() {
      @Override
      public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
        return Arrays.stream(record.getRawType().getRecordComponents())
                .anyMatch(component -> component.getName().equals(name))
            ? name
            : null;
      }

      @Override
      public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
        return null;
      }

      @Override
      public @Nullable String findNameForMutator(AnnotatedMethod method, String name) {
        return null;
      }

      @Override
      public String modifyFieldName(AnnotatedField field, String name) {
        return name;
      }
    };
  }
}
