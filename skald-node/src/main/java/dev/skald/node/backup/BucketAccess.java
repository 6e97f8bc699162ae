package dev.skald.node.backup;

import dev.skald.node.config.BucketAddress;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A bucket, with the secrets that it takes to use it. No node stores or logs these.
 *
 * @param sessionToken empty unless the credentials are temporary
 * @param key the operator's encryption key, in hexadecimal
 */
public record BucketAccess(
    BucketAddress address,
    String accessKeyId,
    String secretAccessKey,
    String sessionToken,
    String key) {
  private static final String KEY_VARIABLE = "SKALD_BACKUP_KEY";
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "(?:export\\s+)?(?<name>\\w+)\\s*=\\s*(?<quote>[\"']?)(?<value>.*?)\\k<quote>(?:\\s+#.*)?");

  public BucketAccess {
    if (!key.matches("\\p{XDigit}{64}")) {
      throw new ConfigException(
          "Backups in a bucket need a key of 64 hexadecimal digits, in a key file or in "
              + KEY_VARIABLE
              + ". For a new one, run: openssl rand -hex 32");
    }
    if (accessKeyId.isEmpty() || secretAccessKey.isEmpty()) {
      throw new ConfigException(
          "Give AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in a credentials file or in the environment. Of a file's profiles, only [default] is read");
    }
    if (!(accessKeyId + sessionToken).matches("\\p{Graph}*")) {
      throw new ConfigException(
          "AWS_ACCESS_KEY_ID and AWS_SESSION_TOKEN may have only ASCII letters, digits and signs");
    }
  }

  /** Reads the secrets from their files. Those with no file come from the environment. */
  public static BucketAccess load(
      BucketAddress address, @Nullable Path keyFile, @Nullable Path credentialsFile) {
    Map<String, String> credentials =
        credentialsFile == null ? System.getenv() : variablesIn(credentialsFile);
    String key =
        keyFile == null
            ? System.getenv().getOrDefault(KEY_VARIABLE, "")
            : TextFiles.readSecret(keyFile);
    return new BucketAccess(
        address,
        credentials.getOrDefault("AWS_ACCESS_KEY_ID", "").strip(),
        credentials.getOrDefault("AWS_SECRET_ACCESS_KEY", "").strip(),
        credentials.getOrDefault("AWS_SESSION_TOKEN", "").strip(),
        key.strip());
  }

  /** Reads a shell's assignments, or AWS's own layout, of which it takes the default profile. */
  private static Map<String, String> variablesIn(Path file) {
    Map<String, String> variables = new HashMap<>();
    boolean wanted = true;
    for (String line : TextFiles.readSecret(file).lines().map(String::strip).toList()) {
      Matcher assignment = ASSIGNMENT.matcher(line);
      if (line.startsWith("[")) {
        wanted = line.startsWith("[default]");
      } else if (wanted && assignment.matches()) {
        variables.put(assignment.group("name").toUpperCase(Locale.ROOT), assignment.group("value"));
      }
    }
    return variables;
  }

  @Override
  public String toString() {
    return address.url();
  }
}
