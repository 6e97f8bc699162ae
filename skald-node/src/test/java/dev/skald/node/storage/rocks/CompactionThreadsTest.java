package dev.skald.node.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionThreadsTest {
  private static final Path THREADS = Path.of("/proc/self/task");

  @Test
  void compactionAloneRunsInTheIdleClass(@TempDir Path scratch) throws IOException {
    RocksLibrary.load(scratch);
    List<String> compacting = new ArrayList<>();
    for (String thread : Folders.names(THREADS)) {
      String stat = statOf(thread);
      if (stat.contains("(rocksdb:low)")) {
        compacting.add(policyIn(stat));
      }
    }
    assertThat(compacting).hasSizeGreaterThanOrEqualTo(2).containsOnly("5");
    assertThat(policyIn(Files.readString(Path.of("/proc/thread-self/stat")))).isNotEqualTo("5");
  }

  private static String statOf(String thread) {
    try {
      return Files.readString(THREADS.resolve(thread).resolve("stat"));
    } catch (IOException ended) {
      return "";
    }
  }

  /** The 41st field, of which the name is the second. */
  private static String policyIn(String stat) {
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[38];
  }
}
