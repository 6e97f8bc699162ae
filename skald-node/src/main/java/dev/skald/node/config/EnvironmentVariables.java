package dev.skald.node.config;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The environment variables that take the place of keys in a node's file. */
final class EnvironmentVariables {
  /** These hold the key's value. */
  private static final Map<String, String> VALUES =
      Map.of(
          "SKALD_NODE", "node",
          "SKALD_DATA", "data",
          "SKALD_HTTP_LISTEN", "http.listen",
          "SKALD_PEER_LISTEN", "peer.listen",
          "SKALD_BACKUP_TO", "backup.to",
          "SKALD_BACKUP_ENDPOINT", "backup.endpoint",
          "SKALD_BACKUP_REGION", "backup.region",
          "SKALD_BACKUP_EVERY", "backup.every");

  /** These hold the value of a key that is a number. */
  private static final Map<String, String> NUMBERS =
      Map.of("SKALD_BACKUP_KEEP", "backup.keep", "SKALD_BACKUP_RATE", "backup.rate");

  /** These hold the text of the file that the key would name. */
  private static final Map<String, String> FILES =
      Map.of(
          "SKALD_AUTHORITY", "peer.authority",
          "SKALD_CERTIFICATE", "peer.certificate",
          "SKALD_KEY", "peer.key",
          "SKALD_CLIENT_TOKENS", "http.clientTokens",
          "SKALD_ADMIN_TOKENS", "http.adminTokens");

  private EnvironmentVariables() {}

  /** A file's variable is entered as a path such as {@code $SKALD_KEY}, which errors can show. */
  static void override(ObjectNode root) {
    VALUES.forEach((variable, key) -> set(root, key, value(variable)));
    NUMBERS.forEach((variable, key) -> set(root, key, number(value(variable))));
    set(root, "backup.continuous", flag(value("SKALD_BACKUP_CONTINUOUS")));
    FILES.forEach(
        (variable, key) -> set(root, key, value(variable) == null ? null : "$" + variable));
  }

  /** Shards are placed by the zone that the cluster was told, so a node must really be in it. */
  static void requireZoneOf(NodeConfig.Member self) {
    String actual = value("SKALD_ZONE");
    if (actual != null && !actual.equals(self.zone())) {
      throw new ConfigException(
          "SKALD_ZONE says that %s runs in the zone %s, but it was made for %s. Run it there, or make it again with --zones or --zone"
              .formatted(self.name(), actual, self.zone().isEmpty() ? "no zone" : self.zone()));
    }
  }

  /** Whether {@link #override} made this path. */
  static boolean owns(Path path) {
    return path.toString().startsWith("$") && FILES.containsKey(path.toString().substring(1));
  }

  static String text(Path path) {
    String text = value(path.toString().substring(1));
    if (text == null) {
      throw new ConfigException(path + " is not set");
    }
    return text;
  }

  private static @Nullable String value(String variable) {
    String value = System.getenv(variable);
    return value == null || value.isBlank() ? null : value.strip();
  }

  /** What is no number stays text, which the reader will report. */
  private static @Nullable Object number(@Nullable String text) {
    return text != null && text.matches("[0-9]{1,9}") ? Integer.valueOf(text) : text;
  }

  /** So does what is neither true nor false. */
  private static @Nullable Object flag(@Nullable String text) {
    return text != null && text.matches("true|false") ? Boolean.valueOf(text) : text;
  }

  private static void set(ObjectNode root, String key, @Nullable Object value) {
    int dot = key.indexOf('.');
    if (value == null) {
      return;
    }
    JsonNode node =
        switch (value) {
          case Integer number -> root.numberNode(number);
          case Boolean flag -> root.booleanNode(flag);
          default -> root.stringNode(value.toString());
        };
    if (dot < 0) {
      root.set(key, node);
    } else if (!root.path(key.substring(0, dot)).isValueNode()) { // Which the reader will report.
      root.withObjectProperty(key.substring(0, dot)).set(key.substring(dot + 1), node);
    }
  }
}
