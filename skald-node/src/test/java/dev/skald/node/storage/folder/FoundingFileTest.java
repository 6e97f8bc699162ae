package dev.skald.node.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.storage.NodeStorage;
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
    FoundingFile file = FoundingFile.prepare(temp.resolve(volume));
    try (DataFolder folder = DataFolder.lock(temp.resolve(volume))) {
      folder.claim("c", 0);
    }
    return file;
  }

  @Test
  void aTicketIsDueUntilTheFolderHasJoinedWhateverRestartsComeBetween() throws IOException {
    String ticket = "other " + start("a").state().id();
    assertThat(start("a").due()).isFalse();
    assertThat(start("a").take(ticket)).isTrue();
    assertThat(start("a").due()).isTrue();

    start("a").joined();

    assertThat(start("a").state()).isEqualTo(new FoundingFile.State("", ticket));
    assertThat(start("a").take(ticket)).isFalse();
    assertThat(start("a").due()).isFalse();
  }

  @Test
  void aByteThatIsNotTextDoesNotStopAStart() throws IOException {
    start("a").joined();
    Files.write(temp.resolve("a/founding"), new byte[] {'\n', (byte) 0xE1, '\n'});

    assertThat(start("a").unfounded()).isFalse();
  }

  @Test
  void aLateTicketDeletesNothingThatTheFolderHasTakenFromItsPeers() throws IOException {
    String ticket = start("a").state().id();
    Path data = Files.createFile(temp.resolve("a/stores/copied"));

    start("a").take(ticket);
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
