package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
  private static final BackupFolder.Contents EMPTY =
      new BackupFolder.Contents(
          2,
          new BackupFolder.Origin("c", 3, 6, Map.of(), Map.of(), null, List.of(), Map.of()),
          List.of());

  @Test
  void theLastBackupIsTheLatestEvenIfTheClockWentBack(@TempDir Path dir) throws IOException {
    Instant now = Instant.parse("2030-01-31T09:00:00Z");
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String first = folder.write(now, EMPTY);
      String second = folder.write(now.minusSeconds(3600), EMPTY);
      String third = folder.write(now, EMPTY);
      assertThat(folder.names()).containsExactly(first, second, third);

      folder.prune(1);

      assertThat(folder.names()).containsExactly(third);
    }
  }

  @Test
  void aDamagedListStopsPruningButNotTheNextBackup(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      folder.write(Instant.EPOCH, EMPTY);
      String damaged = folder.write(Instant.EPOCH, EMPTY);
      Files.writeString(dir.resolve("backups/" + damaged + ".json"), "{");

      assertThat(folder.cluster()).contains("c");
      folder.write(Instant.EPOCH, EMPTY);
      assertThatThrownBy(() -> folder.prune(2)).hasMessageContaining(damaged + ".json is damaged");
      assertThat(folder.names()).hasSize(3);
    }
  }

  @Test
  void aBackupThatWasRenamedIsNeverPruned(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String first = folder.write(Instant.EPOCH, EMPTY);
      Files.move(dir.resolve("backups/" + first + ".json"), dir.resolve("backups/0-keep.json"));
      String second = folder.write(Instant.EPOCH, EMPTY);

      folder.prune(1);

      assertThat(folder.names()).containsExactly("0-keep", second);
    }
  }
}
