package dev.skald.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.log.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingFileTest {
  @TempDir Path temp;

  /** What a node does as it starts. */
  private FoundingFile start(String volume) throws IOException {
    FoundingFile file = FoundingFile.prepare(temp.resolve(volume), "c", 0, List.of(0));
    try (DataFolder folder = DataFolder.lock(temp.resolve(volume))) {
      folder.claim("c", 0);
    }
    return file;
  }

  private boolean hasLog(String volume) throws IOException {
    return WriteAheadLog.exists(new FileDisk(temp.resolve(volume).resolve("log")));
  }

  @Test
  void aTicketFoundsTheFolderOnceWhateverRestartsComeBetween() throws IOException {
    String ticket = "other " + start("a").state().id();
    assertThat(start("a").take(ticket)).isTrue();
    assertThat(hasLog("a")).isFalse();

    assertThat(start("a").state()).isEqualTo(new FoundingFile.State("", ticket));
    assertThat(hasLog("a")).isTrue();

    Path data = Files.createFile(temp.resolve("a/stores/written-since"));
    assertThat(start("a").take(ticket)).isFalse();
    start("a");
    assertThat(data).exists();
  }

  @Test
  void aTicketNeverFoundsTheDiskThatReplacesOneThatItLists() throws IOException {
    String ticket = start("lost").state().id();

    assertThat(start("replacement").take(ticket)).isFalse();
    assertThat(start("replacement").unfounded()).isTrue();
  }

  @Test
  void aFolderThatHasJoinedOrWasFormattedCannotBeFounded() throws IOException {
    String ticket = start("a").state().id();
    start("a").joined();
    NodeStorage.format(temp.resolve("b"), "c", 0, List.of(0));

    assertThat(start("a").take(ticket)).isFalse();
    assertThat(start("b").unfounded()).isFalse();
  }
}
