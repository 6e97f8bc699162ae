package dev.skald.verify.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.verify.history.Entry.Header;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  private static final Names NAMES = new Names("t", "a");

  @TempDir Path folder;

  private void write(Path to, long seed, int parts, int part) {
    new HistoryWriter(to, new Header(Entry.VERSION, NAMES, seed, parts, 0), part).close();
  }

  private void assertRejected(String why) {
    assertThatThrownBy(() -> new History(List.of(folder)).forEach((names, entry) -> {}))
        .hasMessageContaining(why);
  }

  @Test
  void aTruncatedFileIsRejected() throws IOException {
    write(folder, 1, 1, 0);
    Path file = folder.resolve("t-a-0.jsonl.gz");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 60));
    assertRejected("did not finish");
  }

  @Test
  void aMissingFileIsNoticed() {
    write(folder, 1, 2, 0);
    assertRejected("wrote 2 files, but 1 were given");
  }

  @Test
  void clientsWithOneNameAreNoticed() {
    write(folder.resolve("one"), 1, 1, 0);
    write(folder.resolve("two"), 2, 1, 0);
    assertRejected("both named a");
  }

  @Test
  void aHistoryIsNeverOverwritten() {
    write(folder, 1, 1, 0);
    assertThatThrownBy(() -> write(folder, 2, 1, 0)).hasMessageContaining("exists");
  }
}
