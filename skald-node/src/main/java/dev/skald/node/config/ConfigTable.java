package dev.skald.node.config;

import dev.skald.model.json.Notations;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One table of a configuration file, whose values are read by type with errors that name them. */
final class ConfigTable {
  private final JsonNode values;
  private final String prefix;

  ConfigTable(JsonNode values, String prefix) {
    this.values = values;
    this.prefix = prefix;
  }

  /** Rejects every other key. */
  ConfigTable allowing(String... keys) {
    for (String key : values.propertyNames()) {
      if (!List.of(keys).contains(key)) {
        throw wrong(key, "is not a known key; the keys here are " + String.join(", ", keys));
      }
    }
    return this;
  }

  boolean has(String key) {
    return values.has(key);
  }

  ConfigTable table(String key) {
    JsonNode value = has(key) ? values.get(key) : JsonNodeFactory.instance.objectNode();
    if (!value.isObject()) {
      throw wrong(key, "must be a table, headed [" + key + "]");
    }
    return new ConfigTable(value, prefix + key + ".");
  }

  List<ConfigTable> tables(String key) {
    JsonNode list = required(key);
    if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isObject)) {
      throw wrong(key, "must be tables, each headed [[" + key + "]]");
    }
    List<ConfigTable> tables = new ArrayList<>();
    for (JsonNode value : list) {
      tables.add(new ConfigTable(value, prefix + key + "[" + (tables.size() + 1) + "]."));
    }
    return tables;
  }

  String text(String key) {
    JsonNode value = required(key);
    if (!value.isString() || value.asString().isBlank()) {
      throw wrong(key, "must be text in quotes, and not empty");
    }
    return value.asString();
  }

  <T> T parsed(String key, Function<String, T> parser) {
    String text = text(key);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw wrong(key, "is wrong: " + e.getMessage());
    }
  }

  boolean flag(String key) {
    if (has(key) && !values.get(key).isBoolean()) {
      throw wrong(key, "must be true or false, without quotes");
    }
    return has(key) && values.get(key).booleanValue();
  }

  int number(String key, int min, int max) {
    JsonNode value = required(key);
    if (!value.isInt() || value.intValue() < min || value.intValue() > max) {
      throw wrong(
          key,
          "must be a whole number from " + min + " to " + max + " without quotes, not " + value);
    }
    return value.intValue();
  }

  long size(String key, long fallback, String least) {
    return has(key)
        ? quantity(
            key,
            Notations::bytes,
            "a whole number of bytes, as MiB, GiB, MB or GB",
            least,
            "65536GiB")
        : fallback;
  }

  Duration duration(String key, Duration fallback, String least) {
    if (has(key) && values.get(key).asString("").matches(".*[0-9] ?M(?![sS]).*")) {
      throw wrong(key, "could be minutes or months; write minutes as m, or give days as d");
    }
    return has(key)
        ? Duration.of(
            quantity(
                key, Notations::millis, "whole milliseconds, as ms, s, m, h or d", least, "3650d"),
            ChronoUnit.MILLIS)
        : fallback;
  }

  /** Every value, as text. */
  Map<String, String> all() {
    Map<String, String> all = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> entry : values.properties()) {
      if (!entry.getValue().isValueNode()) {
        throw wrong(entry.getKey(), "must be text, a number, true or false");
      }
      all.put(entry.getKey(), entry.getValue().asString());
    }
    return Map.copyOf(all);
  }

  /** Those of these keys that it has, in order, with their values as text. */
  Map<String, String> only(List<String> keys) {
    Map<String, String> found = new TreeMap<>();
    keys.stream().filter(this::has).forEach(key -> found.put(key, values.get(key).asString()));
    return found;
  }

  ConfigException wrong(String key, String problem) {
    return new ConfigException(prefix + key + " " + problem);
  }

  private long quantity(
      String key, Function<String, OptionalLong> reader, String names, String least, String most) {
    JsonNode value = required(key);
    long amount = value.isString() ? reader.apply(value.asString()).orElse(-1) : -1;
    if (amount < reader.apply(least).orElseThrow() || amount > reader.apply(most).orElseThrow()) {
      throw wrong(
          key,
          "must be from \"%s\" to \"%s\": %s, in quotes; not %s"
              .formatted(least, most, names, value));
    }
    return amount;
  }

  private JsonNode required(String key) {
    if (!has(key)) {
      throw wrong(key, "is missing");
    }
    return values.get(key);
  }
}
