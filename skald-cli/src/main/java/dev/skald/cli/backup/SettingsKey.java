package dev.skald.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.backup.BackupStore.Sealed;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import picocli.CommandLine.Option;

/**
 * Keeps the application's settings, which may be secrets, from whoever reads a folder of backups.
 * No data depends on the key: without it, a restore must be given those settings again.
 */
final class SettingsKey {
  /** A scheme, a host and a port, which every connection shows to the network anyway. */
  private static final Pattern ADDRESS =
      Pattern.compile("https?://([A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+\\])(:[0-9]+)?/?");

  /** Those of a node's own settings that may hold a secret. */
  private static final List<String> OWN = List.of("traces", "tracesHeaders");

  /** What their names begin with among the sealed values. */
  private static final String OWN_PREFIX = "skald.";

  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final HexFormat HEX = HexFormat.of();

  @Option(
      names = "--settings-key",
      paramLabel = "FILE",
      description =
          "For a folder: the key of the application's settings. Default: ~/.config/skald/settings.key")
  private Path file;

  SettingsKey() {
    this(Path.of(configHome(), "skald", "settings.key"));
  }

  SettingsKey(Path file) {
    this.file = file;
  }

  private static String configHome() {
    String given = System.getenv().getOrDefault("XDG_CONFIG_HOME", "");
    return given.isEmpty() ? System.getProperty("user.home") + "/.config" : given;
  }

  /** Makes the key if need be. Trouble with it costs the settings' values, but not the backup. */
  Origin seal(Origin origin, Consumer<String> say, Consumer<String> warn) {
    Map<String, String> plain = new TreeMap<>();
    Map<String, String> secret = new TreeMap<>();
    origin
        .app()
        .forEach(
            (name, value) -> (ADDRESS.matcher(value).matches() ? plain : secret).put(name, value));
    List<String> needed = List.copyOf(secret.keySet()); // A cluster can run without traces.
    Map<String, String> settings = new TreeMap<>(origin.settings());
    for (String name : OWN) {
      if (settings.containsKey(name) && !ADDRESS.matcher(settings.get(name)).matches()) {
        secret.put(OWN_PREFIX + name, settings.remove(name));
      }
    }
    if (secret.isEmpty()) {
      return origin;
    }
    String values = "";
    try {
      if (!Folders.exists(file)) {
        Folders.createPrivate(file.toAbsolutePath().resolveSibling(".").normalize());
        Secrets.writeIfAbsent(file, Secrets.randomHex(KEY_BYTES) + "\n");
        say.accept(
            "The application's settings are encrypted with the new key %s. Keep a copy of it apart from the backups."
                .formatted(file));
      }
      String nonce = Secrets.randomHex(NONCE_BYTES);
      byte[] json = Json.mapper().writeValueAsBytes(secret);
      values = nonce + HEX.formatHex(crypt(Cipher.ENCRYPT_MODE, nonce, origin, json));
    } catch (IOException | ConfigException e) {
      warn.accept(
          "the backup lacks the settings %s, so its restore needs them as --app, and --keep deletes nothing. Give --settings-key a file that can be used: %s"
              .formatted(secret.keySet(), e.getMessage()));
    }
    return origin.with(settings, plain, new Sealed(needed, values));
  }

  /**
   * Gives the origin with all its settings. It needs no key if every sealed one is {@code given}.
   */
  Origin open(Origin origin, Set<String> given) {
    Sealed sealed = origin.sealed();
    if (sealed == null) {
      return origin;
    }
    try {
      if (sealed.values().isEmpty()) {
        throw new ConfigException("the backup was taken without a key");
      }
      String nonce = sealed.values().substring(0, 2 * NONCE_BYTES);
      byte[] text = HEX.parseHex(sealed.values().substring(nonce.length()));
      Map<String, String> app = new TreeMap<>(origin.app());
      Json.tree(crypt(Cipher.DECRYPT_MODE, nonce, origin, text))
          .forEachEntry((name, value) -> app.put(name, value.asString()));
      Map<String, String> settings = new TreeMap<>(origin.settings());
      for (String name : OWN) {
        if (app.containsKey(OWN_PREFIX + name)) {
          settings.put(name, app.remove(OWN_PREFIX + name));
        }
      }
      return origin.with(settings, app, null);
    } catch (ConfigException e) {
      List<String> missing = sealed.names().stream().filter(name -> !given.contains(name)).toList();
      if (missing.isEmpty()) {
        return origin;
      }
      throw new ConfigException(
          "The application's settings %s can't be read: %s. Give --settings-key the file that skald backup used, or give each with --app"
              .formatted(missing, e.getMessage()),
          e);
    }
  }

  private byte[] crypt(int mode, String nonce, Origin origin, byte[] text) {
    String key = TextFiles.readSecret(file).strip();
    if (!key.matches("\\p{XDigit}{" + 2 * KEY_BYTES + "}")) {
      throw new ConfigException(file + " does not hold 64 hexadecimal digits");
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(HEX.parseHex(key), "AES"),
          new GCMParameterSpec(TAG_BITS, HEX.parseHex(nonce)));
      cipher.updateAAD(origin.cluster().getBytes(UTF_8));
      return cipher.doFinal(text);
    } catch (AEADBadTagException e) {
      throw new ConfigException(file + " holds another key", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has AES-256-GCM", e);
    }
  }
}
