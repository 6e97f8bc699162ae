package dev.skald.node.config;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The environment variables that take the place of keys in a node's file. */
final class EnvironmentVariables {
  /** These hold the key's value. */
  private static final Map<String, String> VALUES =
      Map.of(
          "SKALD_NODE", "node",
          "SKALD_DATA", "data",
          "SKALD_HTTP_LISTEN", "http.listen",
          "SKALD_PEER_LISTEN", "peer.listen");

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
    FILES.forEach(
        (variable, key) -> set(root, key, value(variable) == null ? null : "$" + variable));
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

  private static void set(ObjectNode root, String key, @Nullable String value) {
    int dot = key.indexOf('.');
    if (value == null) {
      return;
    }
    if (dot < 0) {
      root.put(key, value);
    } else if (!root.path(key.substring(0, dot)).isValueNode()) { // Which the reader will report.
      root.withObjectProperty(key.substring(0, dot)).put(key.substring(dot + 1), value);
    }
  }
}
