package dev.skald.node.storage.folder;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs on a file that has just been made, and on one that has been written since. */
class NamedFileTest {
  @TempDir Path root;

  private Path folder;
  private Path file;

  private NamedFile checked(boolean writtenLater) throws IOException {
    folder = Files.createDirectory(root.resolve("log"));
    file = Files.createFile(folder.resolve("segment"));
    NamedFile named = new NamedFile(file);
    while (writtenLater
        && Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(folder)) <= 0) {
      Files.writeString(file, "frame");
    }
    named.check();
    named.check();
    return named;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesADeletion(boolean writtenLater) throws IOException {
    NamedFile named = checked(writtenLater);
    Files.delete(file);
    assertThatThrownBy(named::check).hasMessage(file + " has been deleted");
    assertThatThrownBy(named::check).hasMessage(file + " has been deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesACopyInItsPlaceThatKeepsAllTimes(boolean writtenLater) throws IOException {
    NamedFile named = checked(writtenLater);
    FileTime before = Files.getLastModifiedTime(folder);
    Files.move(Files.copy(file, root.resolve("copy"), COPY_ATTRIBUTES), file, REPLACE_EXISTING);
    Files.setLastModifiedTime(folder, before);
    assertThatThrownBy(named::check).hasMessage(file + " has been replaced");
    assertThatThrownBy(named::check).hasMessage(file + " has been replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesAnotherFolder(boolean writtenLater) throws IOException {
    NamedFile named = checked(writtenLater);
    Files.move(folder, root.resolve("old"));
    assertThatThrownBy(named::check).hasMessage(file + " has been deleted");
    Files.createDirectory(folder);
    Files.createFile(file);
    assertThatThrownBy(named::check).hasMessage(file + " has been replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsOtherFilesComeAndGo(boolean writtenLater) throws IOException {
    NamedFile named = checked(writtenLater);
    Path other = Files.createFile(folder.resolve("next"));
    named.check();
    Files.delete(other);
    named.check();
    Files.move(file, other);
    assertThatThrownBy(named::check).hasMessage(file + " has been deleted");
  }
}
