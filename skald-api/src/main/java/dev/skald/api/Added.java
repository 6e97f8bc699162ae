package dev.skald.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's field that was added after some values were stored, and gives the value that
 * those take. It is needed where the initial state has no value to offer, such as inside a list.
 * Keep it, with the same value, for good. Clients must still send the field.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD}) // Kotlin can annotate only the field.
public @interface Added {
  /** The value as JSON, such as {@code "1"} or {@code "\"EUR\""}. */
  String value();
}
