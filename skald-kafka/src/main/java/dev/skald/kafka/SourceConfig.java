package dev.skald.kafka;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** The source's settings. */
final class SourceConfig extends ClusterConfig {
  static final String TOPIC = "topic";
  static final String HEARTBEAT_TOPIC = "skald.heartbeat.topic";
  static final String HEARTBEAT_INTERVAL = "skald.heartbeat.interval.ms";

  static final ConfigDef DEFINITION =
      common()
          .define(
              OBJECT,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "The type of the objects whose changes to follow.")
          .define(
              SAGA,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "Or the saga whose outcomes to follow.")
          .define(
              TOPIC,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              new ConfigDef.NonEmptyString(),
              Importance.HIGH,
              "The topic for the changes.")
          .define(
              HEARTBEAT_TOPIC,
              ConfigDef.Type.STRING,
              "skald-heartbeats",
              new ConfigDef.NonEmptyString(),
              Importance.LOW,
              "The topic for the records that save the connector's place while nothing changes.")
          .define(
              HEARTBEAT_INTERVAL,
              ConfigDef.Type.INT,
              10_000,
              ConfigDef.Range.atLeast(1),
              Importance.LOW,
              "How long nothing must change before such a record is written.");

  final boolean hasTransforms;

  SourceConfig(Map<String, String> settings) {
    super(DEFINITION, settings);
    hasTransforms = !Objects.toString(settings.get("transforms"), "").isBlank();
    if (getString(OBJECT).isEmpty() != followsSagas()) {
      throw new ConfigException("Set either " + OBJECT + " or " + SAGA);
    }
    if (toleratesErrors(settings)) {
      throw new ConfigException("errors.tolerance must be none, or the topic could have gaps");
    }
  }

  private boolean followsSagas() {
    return !getString(SAGA).isEmpty();
  }

  String type() {
    return getString(followsSagas() ? SAGA : OBJECT);
  }
}
