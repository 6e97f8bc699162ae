package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import dev.skald.model.json.Notations;
import dev.skald.model.wire.SinkMarks;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** The sink's settings. */
final class SinkConfig extends ClusterConfig {
  static final String HANDLER = "skald.handler";

  static final String FORMER_HANDLERS = "skald.former.handlers";

  static final String REPLAY_UNTIL = "skald.allow.replay.until";

  static final String ALLOW_CHANGE = "skald.allow.change";

  static final String ALLOW_LOSS = "skald.allow.loss";

  static final String BUFFER = "skald.buffer.bytes";

  /** The connector numbers its tasks, since Connect doesn't tell a task its own number. */
  static final String TASK = "skald.task";

  static final String ISOLATION = "consumer.override.isolation.level";
  static final String DEAD_LETTERS = "errors.deadletterqueue.topic.name";

  /** The settings that decide what a record becomes. */
  private static final Pattern MAPPING =
      Pattern.compile(
          "skald\\.(object|saga|handler)|((key|value|header)\\.converter|transforms|predicates)(\\..*)?");

  /** Kafka's own classes, which read nothing but the record, and its converters' short names. */
  private static final Pattern KAFKAS_OWN =
      Pattern.compile(
          "org\\.apache\\.kafka\\.connect\\..*|(ByteArray|String|Json|SimpleHeader|Boolean|Short|Integer|Long|Float|Double)(Converter)?");

  private static final int DIGEST_DIGITS = 12;

  static final ConfigDef DEFINITION =
      common()
          .define(
              OBJECT,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "The type of the objects to call.")
          .define(
              HANDLER,
              ConfigDef.Type.LIST,
              "",
              Importance.HIGH,
              "The handler to call, or several, of which a record's header skald.handler names one.")
          .define(
              FORMER_HANDLERS,
              ConfigDef.Type.LIST,
              "",
              Importance.LOW,
              "Other handlers that this sink called before 0.5.0 or under another name, or none.")
          .define(
              SAGA, ConfigDef.Type.STRING, "", Importance.HIGH, "The type of the sagas to start.")
          .define(
              REPLAY_UNTIL,
              ConfigDef.Type.STRING,
              Instant.EPOCH.toString(),
              Importance.LOW,
              "Until this time, records of any age are applied, even if that is for a second time.")
          .define(
              ALLOW_CHANGE,
              ConfigDef.Type.STRING,
              "",
              Importance.LOW,
              "Lists the changes of what records become. The task that fails at one gives the value.")
          .define(
              ALLOW_LOSS,
              ConfigDef.Type.STRING,
              "",
              Importance.LOW,
              "Allows going on past records that one loss may have taken. The task that fails at it gives the value.")
          .define(
              BUFFER,
              ConfigDef.Type.INT,
              16 << 20,
              ConfigDef.Range.atLeast(1),
              Importance.LOW,
              "A task takes no more records while those that it holds have this many bytes.");

  final String name;
  final String task;
  final Instant replayUntil;
  final Changes changeLeave;
  final boolean toleratesErrors;

  /** Empty if it has none. */
  final String deadLetterTopic;

  SinkConfig(Map<String, String> settings) {
    super(DEFINITION, settings);
    name = settings.getOrDefault("name", "unnamed");
    task = settings.getOrDefault(TASK, "unknown");
    changeLeave = Changes.parse(getString(ALLOW_CHANGE));
    toleratesErrors = toleratesErrors(settings);
    deadLetterTopic = Objects.toString(settings.get(DEAD_LETTERS), "").strip();
    if (getString(OBJECT).isEmpty() != startsSagas()
        || getList(HANDLER).isEmpty() != startsSagas()) {
      throw new ConfigException("Set either %s and %s, or %s".formatted(OBJECT, HANDLER, SAGA));
    }
    // They are a part of each idempotency key, whose length is limited.
    if (!String.join(",", getList(FORMER_HANDLERS)).matches("[\\p{Graph}&&[^:]]{0,100}")) {
      throw new ConfigException(
          FORMER_HANDLERS + " must be handlers' names, of up to 100 characters in all");
    }
    if (!"read_committed".equals(settings.get(ISOLATION))) {
      throw new ConfigException(
          "Set " + ISOLATION + " to read_committed, or aborted transactions would be applied");
    }
    if (toleratesErrors && deadLetterTopic.isEmpty()) {
      throw new ConfigException(
          "Name a topic in "
              + DEAD_LETTERS
              + ", or set errors.tolerance to none. Connect would drop what it can't convert");
    }
    for (String converter : List.of("key.converter", "value.converter")) {
      if (Objects.toString(settings.get(converter), "").isBlank()) {
        throw new ConfigException(
            "Set %s in the connector, since the sink can't see a change of its worker's. A sink that has run must name the one that it used"
                .formatted(converter));
      }
    }
    if (toleratesErrors) {
      pluginSettings(settings).forEach(plugin -> requireSameFailures(plugin, settings.get(plugin)));
    }
    try {
      replayUntil = Instant.parse(Notations.isoTime(getString(REPLAY_UNTIL)));
    } catch (DateTimeException e) {
      throw new ConfigException(REPLAY_UNTIL + " must be a time such as 2030-01-31T09:00:00Z");
    }
  }

  /** The settings that name code which Connect runs on a record. */
  private static List<String> pluginSettings(Map<String, String> settings) {
    List<String> all =
        new ArrayList<>(List.of("key.converter", "value.converter", "header.converter"));
    for (String kind : List.of("transforms", "predicates")) {
      for (String alias : Objects.toString(settings.get(kind), "").split(",", -1)) {
        all.add(kind + "." + alias.strip() + ".type");
      }
    }
    return all;
  }

  /** Connect writes the dead letter of a record that such code fails at, and tells no task. */
  private static void requireSameFailures(String setting, @Nullable String value) {
    String plugin = Objects.toString(value, "").strip();
    if (!plugin.isEmpty() && !KAFKAS_OWN.matcher(plugin).matches()) {
      throw new ConfigException(
          "Set errors.tolerance to none, or name one of Kafka's own classes in %s. If %s failed only for a while, a replay would apply a record that has become a dead letter"
              .formatted(setting, plugin));
    }
  }

  /** Of the settings that decide what a record becomes. It is stored, so it must never change. */
  String digest() {
    return digestOf(mapping());
  }

  /** The same for those that decide which object or saga a record goes to. */
  String destination() {
    Map<String, String> mapping = mapping();
    mapping.remove(HANDLER);
    return digestOf(mapping);
  }

  private Map<String, String> mapping() {
    Map<String, String> mapping = new TreeMap<>();
    originals()
        .forEach(
            (key, value) -> {
              String text = Objects.toString(value, "").strip();
              if (MAPPING.matcher(key).matches() && !text.isEmpty()) {
                mapping.put(key, text);
              }
            });
    return mapping;
  }

  static String digestOf(Object value) {
    return HexFormat.of().toHexDigits(hash(Json.write(value)), DIGEST_DIGITS);
  }

  /** The connector's name as it stands in its calls' keys. It must never change. */
  String nameHash() {
    return HexFormat.of().toHexDigits(hash(name.getBytes(UTF_8)));
  }

  private static long hash(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits();
  }

  /** The list in which shards mark the records that they apply under these settings. */
  String appliedList() {
    return startsSagas() ? SinkMarks.ofStarts(getString(SAGA)) : SinkMarks.ofCalls(nameHash());
  }

  static boolean isDigest(String text) {
    return text.matches("\\p{XDigit}{" + DIGEST_DIGITS + "}");
  }

  /** Before 0.7.0 a leave was {@code OLD:NEW}, and nothing noted the offsets of its change. */
  boolean hasUnplacedChange() {
    String[] parts = getString(ALLOW_CHANGE).split(":", -1);
    return parts.length == 2 && isDigest(parts[0]) && isDigest(parts[1]);
  }

  /** A sink keeps the marks of topics that it no longer reads. */
  boolean reads(TopicPartition partition) {
    String listed = Objects.toString(originals().get("topics"), "").strip();
    String pattern = Objects.toString(originals().get("topics.regex"), "").strip();
    return pattern.isEmpty()
        ? List.of(listed.split("\\s*,\\s*", -1)).contains(partition.topic())
        : partition.topic().matches(pattern);
  }

  boolean startsSagas() {
    return !getString(SAGA).isEmpty();
  }
}
