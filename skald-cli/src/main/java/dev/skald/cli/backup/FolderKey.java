package dev.skald.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.wire.Sha256;
import dev.skald.node.backup.BackupCipher;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The key of a folder's encrypted files. Each one's name ends with a number that comes of the key,
 * so backups share only files that have the same key, and a wrong key is not taken for damage.
 */
record FolderKey(BackupCipher cipher, String ending) {
  private static final long LEAST_NUMBER = 100_000_000_000_000_000L;

  static FolderKey read(Path file) {
    String key = TextFiles.readSecret(file).strip().toLowerCase(Locale.ROOT);
    if (!key.matches("[0-9a-f]{64}")) {
      throw new ConfigException(
          file
              + " must hold a key of 64 hexadecimal digits. For a new one, run: openssl rand -hex 32");
    }
    long hash = ByteBuffer.wrap(Sha256.newDigest().digest(key.getBytes(UTF_8))).getLong();
    long number = LEAST_NUMBER + Math.floorMod(hash, LEAST_NUMBER);
    return new FolderKey(BackupCipher.withKey(key), "-" + number);
  }

  static boolean isEncrypted(String file) {
    return file.matches(".*-[0-9]{18}");
  }

  static boolean isEncrypted(BackupStore.Contents backup) {
    return backup.shards().stream()
        .flatMap(shard -> shard.files().stream())
        .anyMatch(FolderKey::isEncrypted);
  }
}
