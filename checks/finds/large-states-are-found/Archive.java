import dev.skald.api.*;
import dev.skald.node.Skald;

/** Indexed objects in the feed, whose states and entries are nearly as large as they may be. */
public class Archive {
  public record Folder(String owner, long touches, String pad) {
    static final Keyed<String> FILES = new Keyed<>("files", String.class);

    @Exposed
    public record Fill(int size) implements Event<Folder> {
      public Folder apply(Folder folder, Turn<Folder> turn) {
        return new Folder("ada", folder.touches, "x".repeat(size));
      }
    }

    @Exposed
    public record File(String name, int size) implements Event<Folder> {
      public Folder apply(Folder folder, Turn<Folder> turn) {
        turn.put(FILES, name, "y".repeat(size));
        return folder;
      }
    }

    @Exposed
    public record Poke(String to, int times) implements Event<Folder> {
      public Folder apply(Folder folder, Turn<Folder> turn) {
        for (int i = 0; i < times; i++) turn.send(new Touch(), to);
        return folder;
      }
    }

    @Exposed
    public record Touch() implements Event<Folder> {
      public Folder apply(Folder folder, Turn<Folder> turn) {
        return new Folder(folder.owner, folder.touches + 1, folder.pad);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("archive")
        .object("folder", new Folder("", 0, ""))
        .index(Index.of(Folder.class, "owner").by("owner"))
        .addToFeed("folder"));
  }
}
