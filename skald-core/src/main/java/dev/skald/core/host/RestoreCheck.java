package dev.skald.core.host;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Builds;
import dev.skald.core.leader.CodeCensus;
import dev.skald.core.legacy.Migration;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Sweep;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Placements;
import dev.skald.model.deploy.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Compares a build with a backup, as an upgrade compares it with a running cluster. */
public final class RestoreCheck {
  private final Manifest build;
  private final List<String> unreadable = new ArrayList<>();
  private final Set<String> changedCommands = new TreeSet<>();
  private final Set<String> needed = new TreeSet<>();

  public RestoreCheck(Manifest build) {
    this.build = build;
  }

  /** Reads one of the backup's shards. They may come in any order. */
  public void add(ShardSpec shard, Store store) {
    CommittedState state = new CommittedState(store);
    Placements placements = Placements.of(build.parts());
    if (shard.id() == 0 && Migration.isDue(state) && placements.byPrefix().containsValue(true)) {
      unreadable.add(Migration.NO_PREFIXES);
    }
    Migration.preview(state, shard);
    Rows rows = new Rows(state);
    Schema allWritten = Builds.allWrittenIn(rows);
    unreadable.addAll(Builds.obstaclesTo(build, rows));
    unreadable.addAll(Builds.placementsIn(rows).changedBy(placements));
    unreadable.addAll(Builds.agreementIn(rows).routes().lackedBy(build));
    changedCommands.addAll(allWritten.commandsUnreadableBy(build.schema()));
    var unused = new Sweep(rows, state, shard); // Hides what a split has given away.
    CodeCensus.forEach(rows, needed::add);
  }

  /** Why the build could not read the shards so far, or finish their work, a sentence each. */
  public List<String> obstacles() {
    List<String> obstacles = new ArrayList<>(unreadable);
    for (String part : needed) {
      if (!build.meets(part)) {
        obstacles.add("Stored work needs " + part + ".");
      } else if (changedCommands.contains(part)) {
        obstacles.add(
            "Stored work needs a migration of " + Schema.resultOf(part) + " (or its former kind).");
      }
    }
    return obstacles;
  }
}
