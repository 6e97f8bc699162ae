package dev.skald.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigTest {
  private static final Map<String, String> GOOD =
      Map.of(
          "skald.urls",
          "http://127.0.0.1:1",
          "skald.token",
          "t",
          "skald.object",
          "tape",
          "skald.handler",
          "append",
          "consumer.override.isolation.level",
          "read_committed",
          "key.converter",
          "org.apache.kafka.connect.storage.StringConverter",
          "value.converter",
          "org.apache.kafka.connect.storage.StringConverter",
          "topic",
          "out");

  private static List<String> errors(
      Function<Map<String, String>, Config> validate, String change) {
    Map<String, String> settings = new HashMap<>(GOOD);
    String[] pair = change.split("=", 2);
    settings.put(pair[0], pair[1]);
    return validate.apply(settings).configValues().stream()
        .flatMap(value -> value.errorMessages().stream())
        .toList();
  }

  @Test
  void goodSettingsPass() {
    assertThat(errors(new SkaldSinkConnector()::validate, "errors.tolerance=none")).isEmpty();
    assertThat(errors(new SkaldSourceConnector()::validate, "errors.tolerance=none")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "skald.saga=splice",
        "skald.handler=",
        "skald.object=",
        "skald.urls=",
        "skald.urls=http://node.invalid",
        "skald.token=",
        "key.converter=",
        "value.converter=",
        "errors.tolerance=all",
        "skald.ca.file=/no/such/file",
        "skald.allow.replay.until=true",
        "consumer.override.isolation.level=read_uncommitted"
      })
  void aSinkIsRefusedWithTheNameOfItsBadSetting(String change) {
    assertThat(errors(new SkaldSinkConnector()::validate, change))
        .singleElement()
        .asString()
        .contains(change.split("=", 2)[0]);
  }

  /** A worker does not validate the connectors that it already has. */
  @Test
  void aTaskDoesNotStartOnItsWorkersConverter() {
    Map<String, String> settings = new HashMap<>(GOOD);
    settings.remove("value.converter");

    assertThatThrownBy(() -> new SkaldSinkTask().start(settings))
        .hasMessageContaining("Set value.converter");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"key.converter", "value.converter", "header.converter", "transforms.mask.type"})
  void onlyKafkasOwnCodeMayMakeDeadLetters(String setting) {
    Map<String, String> settings = new HashMap<>(GOOD);
    settings.put("errors.deadletterqueue.topic.name", "dead");
    settings.put("transforms", "first, mask");
    settings.put(setting, "com.example.AsksARegistry");
    assertThat(new SinkConfig(settings).name).isNotEmpty();

    settings.put("errors.tolerance", "all");
    assertThatThrownBy(() -> new SkaldSinkTask().start(settings))
        .hasMessageContainingAll(setting, "errors.tolerance to none");

    settings.put(setting, "org.apache.kafka.connect.json.JsonConverter");
    assertThat(new SinkConfig(settings).name).isNotEmpty();
  }

  @Test
  void aSourceThatCouldDropChangesIsRefused() {
    assertThat(errors(new SkaldSourceConnector()::validate, "errors.tolerance=all"))
        .singleElement()
        .asString()
        .contains("gaps");
  }
}
