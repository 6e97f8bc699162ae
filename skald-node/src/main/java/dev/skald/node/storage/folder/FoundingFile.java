package dev.skald.node.storage.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Records a data folder's part in founding a cluster by command. A folder that starts empty gets a
 * random id. The command writes a ticket, which lists the ids of all the founders' folders, and a
 * folder is founded only by a ticket that lists it. So a disk that replaces a lost one never is.
 */
public final class FoundingFile {
  private static final String NAME = "founding";

  /**
   * What the file says.
   *
   * @param id the folder's id while it can still be founded, and else empty
   * @param ticket the ticket that it has taken, or empty
   */
  public record State(String id, String ticket) {
    public static State parse(String text) {
      String[] lines = (text + "\n").split("\n", -1);
      return new State(lines[0], lines[1]);
    }

    public String text() {
      return id + "\n" + ticket + "\n";
    }
  }

  private final Path file;
  private volatile State state;

  private FoundingFile(Path file) throws IOException {
    this.file = file;
    state = State.parse(Folders.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "");
  }

  /** Call it before the folder is opened. */
  public static FoundingFile prepare(Path dataDir) {
    try (DataFolder folder = DataFolder.lock(dataDir)) {
      FoundingFile founding = new FoundingFile(dataDir.resolve(NAME));
      if (folder.isEmpty()) {
        founding.save(new State(UUID.randomUUID().toString(), ""));
      }
      return founding;
    } catch (IOException e) {
      throw new StorageException("The folder " + dataDir + " can't be used: " + e, e);
    }
  }

  public State state() {
    return state;
  }

  public boolean unfounded() {
    return !state.id.isEmpty();
  }

  /** Whether it has taken a ticket, and its replicas are yet to be founded. */
  public boolean due() {
    State now = state;
    return !now.id.isEmpty() && !now.ticket.isEmpty();
  }

  /** Returns whether the ticket lists this folder, whose founding is then {@link #due}. */
  public synchronized boolean take(String ticket) throws IOException {
    boolean listed = unfounded() && state.ticket.isEmpty() && ticket.contains(state.id);
    if (listed) {
      save(new State(state.id, ticket));
    }
    return listed;
  }

  /** The node has founded its shards or copied them from its peers, and takes no more tickets. */
  public synchronized void joined() throws IOException {
    if (unfounded()) {
      save(new State("", state.ticket));
    }
  }

  private void save(State next) throws IOException {
    Path draft = file.resolveSibling(NAME + ".new");
    Files.writeString(draft, next.text());
    Folders.sync(draft);
    Folders.move(draft, file);
    state = next;
  }
}
