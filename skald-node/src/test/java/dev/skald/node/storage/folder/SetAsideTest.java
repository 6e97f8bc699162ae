package dev.skald.node.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetAsideTest {
  private static final List<String> PARTS = List.of("log", "stores", "map", "history");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aStartFinishesWhatACrashInterruptedAndKeepsEveryFile(int moved, @TempDir Path dir)
      throws IOException {
    claim(dir);
    List<String> files = List.of("log/1.log", "stores/7", "map", "history");
    for (String file : files) {
      Files.writeString(dir.resolve(file), "old");
    }
    Files.createDirectory(dir.resolve("set-aside-1"));
    Files.writeString(dir.resolve("history.next"), "new");
    Path draft = Files.createDirectory(dir.resolve("set-aside.new"));
    for (String part : PARTS.subList(0, moved)) {
      Files.move(dir.resolve(part), draft.resolve(part));
    }

    claim(dir);
    claim(dir);

    files.forEach(file -> assertThat(dir.resolve("set-aside-2").resolve(file)).hasContent("old"));
    assertThat(dir.resolve("history")).hasContent("new");
    assertThat(dir.resolve("log")).isEmptyDirectory();
    assertThat(dir.resolve("stores")).isEmptyDirectory();
    assertThat(dir.resolve("map")).doesNotExist();
    assertThat(dir.resolve("set-aside-3")).doesNotExist();
  }

  private static void claim(Path dir) throws IOException {
    try (DataFolder folder = DataFolder.lock(dir)) {
      folder.claim("cluster", 0);
    }
  }
}
