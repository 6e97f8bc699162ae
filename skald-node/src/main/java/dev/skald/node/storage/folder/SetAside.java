package dev.skald.node.storage.folder;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empties the folder of a node that was assumed lost, and keeps what it had for an operator. */
final class SetAside {
  static final String PREFIX = "set-aside";

  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

  private SetAside() {}

  /** Does so if the folder asks for it. After a crash at any point, the next call finishes it. */
  static void ifDue(DataFolder folder) throws IOException {
    Path next = folder.nextHistory();
    if (!Folders.exists(next)) {
      return;
    }
    Path draft = next.resolveSibling(PREFIX + ".new");
    Folders.createPrivate(draft);
    for (Path part : folder.replicaData()) {
      if (Folders.exists(part)) {
        Folders.move(part, draft.resolve(part.getFileName()));
      }
    }
    int number = 1;
    while (Folders.exists(draft.resolveSibling(PREFIX + "-" + number))) {
      number++;
    }
    Path kept = draft.resolveSibling(PREFIX + "-" + number);
    Folders.move(draft, kept);
    Folders.move(next, folder.history());
    LOG.warn(
        "This node's earlier data is in {}. It is never used again; only you delete it.", kept);
  }
}
