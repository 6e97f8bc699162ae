package dev.skald.model.value;

import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Says which of a record's components are declared to take null, in Java or in Kotlin. */
public final class Nullability {
  private Nullability() {}

  public static boolean isNullable(RecordComponent component) {
    return KotlinRecords.isNullable(component)
        || component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }
}
