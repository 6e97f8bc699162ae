package dev.skald.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.ShardCut;
import dev.skald.node.backup.BackupStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreMarksTest {
  @Test
  void onlyANewerBackupHearsOfARestoreHoweverManyArePruned(@TempDir Path dir) throws IOException {
    BackupFolder.forWriting(dir).close();
    RestoreMarks marks = new RestoreMarks(BackupFolder.forReading(dir));
    assertThat(marks.olderThan(cutAt(1000))).isEmpty();

    marks.add("monday-noon", cutAt(900));
    Files.writeString(dir.resolve("restored/.DS_Store"), "");
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      folder.sweep();
    }

    assertThat(marks.olderThan(cutAt(1000))).containsExactly("monday-noon");
    assertThat(marks.olderThan(cutAt(900))).isEmpty();
    assertThat(marks.olderThan(cutAt(99))).isEmpty();
  }

  private static BackupStore.Contents cutAt(long time) {
    return new BackupStore.Contents(
        4,
        new BackupStore.Origin("c", 1, 1, Map.of(), Map.of(), null, List.of(), Map.of()),
        List.of(new BackupStore.Shard(new ShardCut(1, 0, 1, 0, time, List.of()), List.of())));
  }
}
