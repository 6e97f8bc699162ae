package dev.skald.cli.backup;

import dev.skald.node.backup.BackupStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records among a cluster's backups which of them have been restored. A cluster that came from an
 * older backup gave keys of its own to calls that a newer one holds.
 */
record RestoreMarks(BackupStore store) {
  /** The time of a backup's cut, which outlasts the backup and any renaming, and its name. */
  private static final Pattern MARK = Pattern.compile("([0-9]{1,18})-(.+)\\.json");

  /** The names of the restored backups that are older than this one. */
  List<String> olderThan(BackupStore.Contents backup) throws IOException {
    return store.restoreMarks().stream()
        .map(MARK::matcher)
        .filter(Matcher::matches)
        .filter(mark -> Long.parseLong(mark.group(1)) < backup.time())
        .map(mark -> mark.group(2))
        .toList();
  }

  void add(String name, BackupStore.Contents backup) throws IOException {
    store.addRestoreMark(backup.time() + "-" + name + ".json");
  }
}
