package dev.skald.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.backup.ShardCut;
import dev.skald.node.backup.BackupStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
  private static final BackupStore.Contents EMPTY =
      new BackupStore.Contents(
          2,
          new BackupStore.Origin("c", 3, 6, Map.of(), Map.of(), null, List.of(), Map.of()),
          List.of());

  private final List<String> warnings = new ArrayList<>();

  @Test
  void theLastBackupIsTheLatestEvenIfTheClockWentBack(@TempDir Path dir) throws IOException {
    Instant now = Instant.parse("2030-01-31T09:00:00Z");
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String first = folder.write(now, EMPTY);
      String second = folder.write(now.minusSeconds(3600), EMPTY);
      String third = folder.write(now, EMPTY);
      assertThat(folder.names()).containsExactly(first, second, third);

      folder.prune(1, warnings::add);

      assertThat(folder.names()).containsExactly(third);
    }
  }

  @Test
  void aDamagedListIsNotCountedAndKeepsItsFilesUntilItIsOld(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      folder.write(Instant.EPOCH, EMPTY);
      String good = folder.write(Instant.EPOCH, EMPTY);
      String file = folder.add(Files.writeString(dir.resolve("table"), "rows"));
      BackupStore.Shard shard =
          new BackupStore.Shard(new ShardCut(1, 0, 1, 0, 0, List.of()), List.of(file));
      String damaged =
          folder.write(Instant.EPOCH, new BackupStore.Contents(2, EMPTY.origin(), List.of(shard)));
      Path list = dir.resolve("backups/" + damaged + ".json");
      Files.writeString(list, Files.readString(list).substring(1));

      assertThat(folder.cluster()).contains("c");
      String next = folder.write(Instant.EPOCH, EMPTY);
      folder.prune(2, warnings::add);

      assertThat(warnings).singleElement().asString().contains(damaged + ".json is damaged");
      assertThat(folder.names()).containsExactly(good, damaged, next);
      assertThat(folder.file(file)).exists();

      folder.prune(1, warnings::add);

      assertThat(folder.names()).containsExactly(next);
      assertThat(folder.file(file)).doesNotExist();
    }
  }

  @Test
  void theLastBackupWithCodeStaysUntilALaterOneHasSome(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String jar = folder.add(Files.writeString(dir.resolve("app.jar"), "classes"));
      BackupStore.Contents whole = withCode(Map.of("app.jar", jar));
      folder.write(Instant.EPOCH, whole);
      String last = folder.write(Instant.EPOCH, whole);
      folder.write(Instant.EPOCH, withCode(Map.of()));
      String bare = folder.write(Instant.EPOCH, withCode(Map.of()));

      folder.prune(1, warnings::add);

      assertThat(folder.names()).containsExactly(last, bare);
      assertThat(folder.file(jar)).exists();

      String next = folder.write(Instant.EPOCH, whole);
      folder.prune(1, warnings::add);

      assertThat(folder.names()).containsExactly(next);
      assertThat(warnings).singleElement().asString().contains(last);
    }
  }

  private static BackupStore.Contents withCode(Map<String, String> code) {
    List<String> classpath = List.copyOf(code.keySet());
    var origin = new BackupStore.Origin("c", 3, 6, Map.of(), Map.of(), "Shop", classpath, code);
    return new BackupStore.Contents(2, origin, List.of());
  }

  @Test
  void aListThatCannotBeReadStopsPruning(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String file = folder.add(Files.writeString(dir.resolve("table"), "rows"));
      folder.write(Instant.EPOCH, EMPTY);
      folder.write(Instant.EPOCH, EMPTY);
      Files.createSymbolicLink(dir.resolve("backups/0-kept.json"), dir.resolve("unmounted"));

      assertThatThrownBy(() -> folder.prune(1, warnings::add)).hasMessageContaining("0-kept.json");

      assertThat(folder.names()).hasSize(3);
      assertThat(folder.file(file)).exists();
    }
  }

  private static BackupStore.Contents cutAt(long time) {
    ShardCut cut = new ShardCut(1, 0, 1, 0, time, List.of());
    return new BackupStore.Contents(
        2, EMPTY.origin(), List.of(new BackupStore.Shard(cut, List.of())));
  }

  @Test
  void aBackupThatWasRenamedIsTheLatestOnlyIfItWasTakenLast(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String first = folder.write(Instant.EPOCH, cutAt(100));
      String second = folder.write(Instant.EPOCH, cutAt(200));
      String third = folder.write(Instant.EPOCH, cutAt(300));

      Files.move(dir.resolve("backups/" + first + ".json"), dir.resolve("backups/kept.json"));
      assertThat(folder.latest()).contains(third);

      Files.move(dir.resolve("backups/" + third + ".json"), dir.resolve("backups/0-kept.json"));
      assertThat(folder.latest()).contains("0-kept");

      Files.delete(dir.resolve("backups/0-kept.json"));
      assertThat(folder.latest()).contains(second);

      Files.writeString(dir.resolve("backups/kept.json"), "{");
      assertThatThrownBy(folder::latest).hasMessageContaining("kept.json is damaged");
    }
  }

  @Test
  void theAttributesThatMacOsKeepsBesideAListAreNoBackup(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String name = folder.write(Instant.EPOCH, cutAt(100));
      Files.write(dir.resolve("backups/._" + name + ".json"), new byte[] {0, 5, 22, 7});

      assertThat(folder.latest()).contains(name);
      folder.prune(1, warnings::add);
      assertThat(warnings).isEmpty();
    }
  }

  @Test
  void aListThatHasLostItsExtensionKeepsItsFiles(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String needed = folder.add(Files.writeString(dir.resolve("a"), "needed"));
      String unneeded = folder.add(Files.writeString(dir.resolve("b"), "unneeded"));
      var shard = new BackupStore.Shard(cutAt(100).shards().getFirst().cut(), List.of(needed));
      var contents = new BackupStore.Contents(EMPTY.format(), EMPTY.origin(), List.of(shard));
      String name = folder.write(Instant.EPOCH, contents);
      Files.move(dir.resolve("backups/" + name + ".json"), dir.resolve("backups/before-sale"));
      Files.createDirectory(dir.resolve("backups/notes"));

      folder.sweep();

      assertThat(folder.file(needed)).exists();
      assertThat(folder.file(unneeded)).doesNotExist();
    }
  }

  @Test
  void aBackupThatWasRenamedIsNeverPruned(@TempDir Path dir) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(dir)) {
      String first = folder.write(Instant.EPOCH, EMPTY);
      Files.move(dir.resolve("backups/" + first + ".json"), dir.resolve("backups/0-keep.json"));
      String second = folder.write(Instant.EPOCH, EMPTY);

      folder.prune(1, warnings::add);

      assertThat(folder.names()).containsExactly("0-keep", second);
    }
  }
}
