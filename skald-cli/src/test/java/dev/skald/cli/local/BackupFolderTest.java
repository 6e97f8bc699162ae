package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
}
