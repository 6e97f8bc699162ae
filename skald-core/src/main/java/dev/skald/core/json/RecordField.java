package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** A record's component, as its JSON has it. */
public record RecordField(String name, JavaType type, boolean nullable) {
  public static List<RecordField> of(JavaType record) {
    return Stream.of(record.getRawClass().getRecordComponents())
        .map(
            component ->
                new RecordField(
                    nameOf(component),
                    Mappers.STORE
                        .getTypeFactory()
                        .resolveMemberType(component.getGenericType(), record.getBindings()),
                    component.getAnnotatedType().isAnnotationPresent(Nullable.class)))
        .toList();
  }

  static String nameOf(RecordComponent component) {
    JsonProperty renamed = component.getAccessor().getAnnotation(JsonProperty.class);
    return renamed == null || renamed.value().isEmpty() ? component.getName() : renamed.value();
  }

  /** Whether a client may leave it out. */
  public boolean optional() {
    return nullable || type.hasRawClass(Optional.class);
  }
}
