package dev.skald.kafka;

import dev.skald.model.json.Json;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Writes Connect's values as Skald reads the matching Java types. Connect's own JSON would not do:
 * it has times as numbers, and most maps as lists of pairs.
 */
final class ConnectJson {
  enum TimeForm {
    TEXT,
    SECONDS,
    MILLIS,
    /** Connect's own: milliseconds, or days for a date. */
    NUMBER
  }

  /** A field of a struct, an entry of a map or, with no name, an item of a list. */
  record Step(Object holder, String name) {
    @Nullable Object sibling(String other) {
      return switch (holder) {
        case Struct struct when struct.schema().field(other) != null -> struct.get(other);
        case Map<?, ?> map -> map.get(other);
        default -> null;
      };
    }
  }

  private final Function<List<Step>, TimeForm> formAt;
  private final List<Step> path = new ArrayList<>();

  ConnectJson(Function<List<Step>, TimeForm> formAt) {
    this.formAt = formAt;
  }

  byte[] write(@Nullable Schema schema, Object value) {
    try {
      return Json.mapper().writeValueAsBytes(plain(schema, value));
    } catch (JacksonException e) {
      throw new DataException("The record's value has no JSON: " + e.getOriginalMessage());
    }
  }

  private @Nullable Object inside(Step step, @Nullable Schema schema, @Nullable Object value) {
    path.add(step);
    Object plain = plain(schema, value);
    path.removeLast();
    return plain;
  }

  private @Nullable Object plain(@Nullable Schema schema, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case String text -> text;
      case Boolean flag -> flag;
      case Number number -> number;
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      case ByteBuffer buffer -> {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        yield plain(schema, bytes);
      }
      case java.util.Date date -> time(schema == null ? null : schema.name(), date);
      case List<?> items ->
          items.stream()
              .map(
                  item ->
                      inside(
                          new Step(items, ""), schema == null ? null : schema.valueSchema(), item))
              .toList();
      case Map<?, ?> map -> entries(schema, map);
      case Struct struct -> fields(struct);
      default -> throw new DataException("Connect has no type for " + value.getClass());
    };
  }

  @SuppressWarnings("JavaUtilDate") // The subclasses in java.sql refuse toInstant.
  private Object time(@Nullable String logicalType, java.util.Date date) {
    return switch (formAt.apply(path)) {
      case SECONDS -> BigDecimal.valueOf(date.getTime(), 3);
      case MILLIS -> date.getTime();
      case NUMBER ->
          Date.LOGICAL_NAME.equals(logicalType)
              ? Date.fromLogical(Date.SCHEMA, date)
              : date.getTime();
      default -> text(logicalType, Instant.ofEpochMilli(date.getTime()));
    };
  }

  private static String text(@Nullable String logicalType, Instant instant) {
    return switch (logicalType) {
      case Date.LOGICAL_NAME -> LocalDate.ofInstant(instant, ZoneOffset.UTC).toString();
      case Time.LOGICAL_NAME -> LocalTime.ofInstant(instant, ZoneOffset.UTC).toString();
      case null, default -> instant.toString();
    };
  }

  private Map<String, @Nullable Object> fields(Struct struct) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (Field field : struct.schema().fields()) {
      // An optional field's null is a value. A required one's stands for its default.
      Object value =
          field.schema().isOptional() ? struct.getWithoutDefault(field.name()) : struct.get(field);
      fields.put(field.name(), inside(new Step(struct, field.name()), field.schema(), value));
    }
    return fields;
  }

  private Map<String, @Nullable Object> entries(@Nullable Schema schema, Map<?, ?> map) {
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    map.forEach(
        (key, value) ->
            entries.put(
                name(schema == null ? null : schema.keySchema(), key),
                inside(
                    new Step(map, String.valueOf(key)),
                    schema == null ? null : schema.valueSchema(),
                    value)));
    if (entries.size() < map.size()) {
      throw new DataException("Two keys of a map are spelt alike in JSON");
    }
    return entries;
  }

  private static String name(@Nullable Schema schema, @Nullable Object key) {
    if (key == null) {
      throw new DataException("A map's key is null");
    } else if (key instanceof Struct struct
        && struct.schema().fields().size() == 1
        && struct.get(struct.schema().fields().getFirst()) instanceof String only) {
      return only;
    }
    Object plain = new ConnectJson(path -> TimeForm.TEXT).plain(schema, key);
    return plain instanceof String text ? text : Json.mapper().writeValueAsString(plain);
  }
}
