package dev.skald.node.setup;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file in the operator's folder which says that the cluster has run. Once every volume is lost,
 * nothing else tells the cluster from a new one. It lies with the authority, since a new cluster
 * gets a new one.
 */
public final class FoundedMark {
  private FoundedMark() {}

  public static boolean isIn(Path dir) {
    return Files.exists(file(dir));
  }

  /** The code of the volumes on which a founding was begun, if the mark has one. */
  public static Optional<String> volumesIn(Path dir) {
    try {
      return Files.readAllLines(file(dir)).stream().skip(1).filter(l -> !l.isBlank()).findFirst();
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  /** Says whether the mark is there afterwards. Commands also work from a read-only folder. */
  public static boolean leaveIn(Path dir) {
    return leaveIn(dir, "");
  }

  /** The same, but those {@code volumes} may still be founded. */
  public static boolean leaveIn(Path dir, String volumes) {
    try {
      if (!isIn(dir)) {
        Files.writeString(
            file(dir), "This cluster has run, so skald found won't found it anew.\n" + volumes);
        Folders.sync(file(dir));
        Folders.sync(dir.resolve(ClusterSetup.AUTHORITY));
      }
      return true;
    } catch (IOException unwritable) {
      return false;
    }
  }

  private static Path file(Path dir) {
    return dir.resolve(ClusterSetup.AUTHORITY).resolve("founded");
  }
}
