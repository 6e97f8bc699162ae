package dev.skald.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.port.Store;
import dev.skald.node.storage.rocks.RocksLibrary;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.SstFileWriter;

/** Backups whose lists are too old to name the founding of their cluster. */
class OldLineageTest {
  private static final BackupStore.Origin ORIGIN =
      new BackupStore.Origin("c", 1, 1, Map.of(), Map.of(), null, List.of(), Map.of());

  @TempDir Path dir;

  private record Asked(Backup.Founding founding, long latestCut) implements AncestryCheck.Cluster {}

  @Test
  void aRefoundedClusterIsRefusedHoweverManyCutsItHasMade() throws IOException {
    try (Lists store = withOneBackup()) {
      assertThat(objection(store, 0, 0)).hasMessageContaining("founded again");
      assertThat(objection(store, 0, 1)).hasMessageContaining("founded again");
      assertThat(objection(store, 0, 9)).hasMessageContaining("founded again");
      assertThat(objection(store, 1, 9)).as("to the cluster that was upgraded").isNull();
    }
  }

  /** The lists can't tell such a cluster from the one that was upgraded, but their tables can. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void oneThatMadeAsManyBeforeItsUpgradePrunesOnlyItsOwn(int format) throws Exception {
    try (Lists store = new Lists()) {
      String first = backUp(store, 4, "first");
      backUp(store, 4, "second");
      String latest = backUp(store, format, "second");

      store.prune(latest);

      assertThat(store.names()).containsExactly(first, latest);
      Set<String> needed = new HashSet<>(store.read(first).files());
      needed.addAll(store.read(latest).files());
      assertThat(store.list("files/")).containsExactlyInAnyOrderElementsOf(needed);
      assertThat(store.warnings).singleElement().asString().contains(first, "founded again");
    }
  }

  @Test
  void aBackupThatCannotShowItsFoundingIsKept() throws Exception {
    try (Lists store = new Lists()) {
      String ancient = backUp(store, 3, "own");
      String damaged = backUp(store, 4, "own");
      store.read(damaged).files().forEach(file -> store.objects.put("files/" + file, new byte[99]));
      String latest = backUp(store, 5, "own");

      store.prune(latest);

      assertThat(store.names()).containsExactly(ancient, damaged, latest);
      assertThat(store.warnings).hasSize(2);
    }
  }

  /** Its first shard has two tables of its own, the second of which has the secret. */
  private String backUp(Lists store, int format, String secret) throws Exception {
    byte[] bytes = secret.getBytes(UTF_8);
    List<String> files =
        List.of(
            addTable(store, Backup.Founding.ROW.next().bytes(), bytes),
            addTable(store, Backup.Founding.ROW.bytes(), bytes));
    var parts = List.of(new Store.Part("1.sst", 1), new Store.Part("2.sst", 1));
    var shard = new BackupStore.Shard(new ShardCut(1, 0, 1, 0, 1000, parts), files);
    String founding = format < 5 ? null : Backup.Founding.idOf(bytes);
    return store.write(
        Instant.EPOCH, new BackupStore.Contents(format, ORIGIN, List.of(shard), founding));
  }

  private String addTable(Lists store, byte[] key, byte[] value) throws Exception {
    RocksLibrary.load(dir);
    Path file = dir.resolve("table.sst");
    try (EnvOptions env = new EnvOptions();
        Options options = new Options();
        SstFileWriter writer = new SstFileWriter(env, options)) {
      writer.open(file.toString());
      writer.put(key, value);
      writer.finish();
    }
    String name = BackupStore.hashOf(file) + "-" + store.objects.size();
    store.objects.put("files/" + name, Files.readAllBytes(file));
    return name;
  }

  private static Lists withOneBackup() throws IOException {
    var shard = new BackupStore.Shard(new ShardCut(1, 0, 1, 0, 1000, List.of()), List.of());
    Lists store = new Lists();
    store.write(Instant.EPOCH, new BackupStore.Contents(4, ORIGIN, List.of(shard)));
    return store;
  }

  private static @Nullable Throwable objection(BackupStore store, long oldCuts, long cuts) {
    Asked cluster = new Asked(new Backup.Founding("new", oldCuts), cuts);
    return catchThrowable(() -> AncestryCheck.requireContinued(store, cluster));
  }

  private static final class Lists extends BackupStore {
    final Map<String, byte[]> objects = new LinkedHashMap<>();
    final List<String> warnings = new ArrayList<>();

    void prune(String latest) throws IOException {
      Unneeded old = unneeded(Keeping.latest(1), Set.of(), warnings::add);
      remove(supersededBy(read(latest), old, warnings::add), file -> true);
    }

    @Override
    protected List<String> list(String folder) {
      return objects.keySet().stream()
          .filter(path -> path.startsWith(folder))
          .map(path -> path.substring(folder.length()))
          .toList();
    }

    @Override
    protected InputStream open(String path) {
      return new ByteArrayInputStream(objects.getOrDefault(path, new byte[0]));
    }

    @Override
    protected void writeList(String path, String json) {
      objects.put(path, json.getBytes(UTF_8));
    }

    @Override
    protected void delete(String path) {
      objects.remove(path);
    }

    @Override
    public String describe(String path) {
      return path;
    }

    @Override
    public void close() {}
  }
}
