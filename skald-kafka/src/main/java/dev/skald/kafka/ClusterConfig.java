package dev.skald.kafka;

import dev.skald.client.ClientOptions;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;

/** The settings that both connectors have: where the cluster is, and how to be let in. */
class ClusterConfig extends AbstractConfig {
  static final String URLS = "skald.urls";
  static final String TOKEN = "skald.token";
  static final String AUTHORITY = "skald.ca.file";
  static final String PLAIN_HTTP = "skald.plain.http";
  static final String SAGA = "skald.saga";
  static final String OBJECT = "skald.object";

  static final String VERSION =
      Objects.requireNonNullElse(
          ClusterConfig.class.getPackage().getImplementationVersion(), "unknown");

  /** The tasks repeat requests themselves, and between tries they log, and check records' ages. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  ClusterConfig(ConfigDef definition, Map<String, String> settings) {
    super(definition, settings, false);
  }

  static ConfigDef common() {
    return new ConfigDef()
        .define(URLS, ConfigDef.Type.LIST, Importance.HIGH, "The URLs of the nodes.")
        .define(TOKEN, ConfigDef.Type.PASSWORD, Importance.HIGH, "A token of the cluster.")
        .define(
            AUTHORITY,
            ConfigDef.Type.STRING,
            "",
            Importance.MEDIUM,
            "A PEM file with the only certificates to trust. By default, those that the JVM does.")
        .define(
            PLAIN_HTTP,
            ConfigDef.Type.BOOLEAN,
            false,
            Importance.LOW,
            "Allows http to other machines, where the token travels in the clear.");
  }

  /** Whether Connect is told to go on past a record that fails. */
  static boolean toleratesErrors(Map<String, String> settings) {
    return "all".equalsIgnoreCase(String.valueOf(settings.get("errors.tolerance")).strip());
  }

  final ClientOptions options() {
    try {
      List<URI> nodes = getList(URLS).stream().map(URI::create).toList();
      String token = getPassword(TOKEN).value();
      ClientOptions options =
          getBoolean(PLAIN_HTTP)
              ? ClientOptions.overPlainHttp(nodes, token)
              : ClientOptions.of(nodes, token);
      String authority = getString(AUTHORITY);
      return (authority.isEmpty() ? options : options.withAuthority(Path.of(authority)))
          .withTimeout(TIMEOUT);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new ConfigException(
          "Check %s, %s, %s and %s: %s"
              .formatted(URLS, TOKEN, AUTHORITY, PLAIN_HTTP, e.getMessage()));
    }
  }

  /** Adds to the checks of single settings those of the whole, so that Connect refuses it early. */
  static Config validate(Config singly, Supplier<ClusterConfig> whole) {
    List<ConfigValue> values = singly.configValues();
    if (values.stream().allMatch(value -> value.errorMessages().isEmpty())) {
      try {
        whole.get().options();
      } catch (ConfigException e) {
        values.stream()
            .filter(value -> value.name().equals(URLS))
            .forEach(value -> value.addErrorMessage(e.getMessage()));
      }
    }
    return singly;
  }
}
