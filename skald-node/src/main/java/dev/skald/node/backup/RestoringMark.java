package dev.skald.node.backup;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file in a data folder that {@code skald restore-node} is filling, which is renamed once it has.
 * Half a restore must never run: a store that has not been adapted would not hold its calls.
 */
public final class RestoringMark {
  private final Path begun;
  private final Path ended;
  private final String owner;

  public RestoringMark(NodeConfig config) {
    begun = config.data().resolve("skald-restoring");
    ended = config.data().resolve("skald-restored");
    owner = config.clusterIdentity() + " " + config.name() + "\n";
  }

  /** For a node that is about to start. */
  public void requireNotHalfDone() {
    if (Files.exists(begun)) {
      throw new ConfigException(
          begun + " shows that a restore was not finished. Run skald restore-node again");
    }
  }

  /** Whether this very node's restore was cut short, so that no node has used the folder since. */
  public boolean isHalfDone() throws IOException {
    return isOwn(begun);
  }

  public boolean isDone() throws IOException {
    return isOwn(ended);
  }

  private boolean isOwn(Path file) throws IOException {
    return Folders.exists(file) && Files.readString(file).equals(owner);
  }

  public void begin() throws IOException {
    Secrets.write(begun, owner);
  }

  public void end() throws IOException {
    Folders.move(begun, ended);
  }
}
