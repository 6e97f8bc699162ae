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
  private static final int NICENESS = 19;
  private static final int POLICY = 41;
  private static final String SCHED_BATCH = "3";

  @Test
  void compactionHasTheShareOfAnyOtherThread(@TempDir Path scratch) throws IOException {
    RocksLibrary.load(scratch);
    String own = Files.readString(Path.of("/proc/thread-self/stat"));
    List<String> compacting = new ArrayList<>();
    for (String thread : Folders.names(THREADS)) {
      String stat = statOf(thread);
      if (stat.contains("(rocksdb:low)")) {
        compacting.add(field(stat, POLICY) + " " + field(stat, NICENESS));
      }
    }
    assertThat(compacting)
        .hasSizeGreaterThanOrEqualTo(2)
        .containsOnly(SCHED_BATCH + " " + field(own, NICENESS));
    assertThat(field(own, POLICY)).isNotEqualTo(SCHED_BATCH);
  }

  private static String statOf(String thread) {
    try {
      return Files.readString(THREADS.resolve(thread).resolve("stat"));
    } catch (IOException ended) {
      return "";
    }
  }

  /** Fields count from 1, and the name is the second. */
  private static String field(String stat, int number) {
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[number - 3];
  }
}
