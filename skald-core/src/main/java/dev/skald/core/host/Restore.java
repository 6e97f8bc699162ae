package dev.skald.core.host;

import dev.skald.core.backup.Archived;
import dev.skald.core.backup.ForReading;
import dev.skald.core.backup.LastBuild;
import dev.skald.core.backup.Restores;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.backup.WrongClock;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LastLedHistory;
import dev.skald.core.directory.Builds;
import dev.skald.core.directory.FirstPlacement;
import dev.skald.core.directory.Sinks;
import dev.skald.core.legacy.OldRestoration;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.state.UpperHalf;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Turns the shards of a backup into those of a new cluster, whose nodes have not yet started. */
public final class Restore {
  private final List<ShardSpec> shards = new ArrayList<>();
  private final long backupAt;
  private final long history;
  private List<String> changes = List.of();
  private boolean forReading;

  /**
   * @param founding the new cluster's shards by its configuration. They must be as many as the old
   *     cluster was founded with, so that the backup's shards are these or parts of them.
   * @param history the same for all of the new cluster's nodes, and for no other cluster
   */
  public Restore(List<ShardCut> cuts, List<NodeSpec> nodes, Topology founding, long history) {
    this.history = history;
    List<ShardSpec> spread = FirstPlacement.of(nodes, cuts.size(), founding.copies()).shards();
    for (int i = 0; i < cuts.size(); i++) {
      ShardCut cut = cuts.get(i);
      ShardSpec whole = founding.shardOf(cut.shard());
      if (cut.end() > whole.end() || cut.shard() != (i == 0 ? 0 : cuts.get(i - 1).end())) {
        throw new IllegalArgumentException("The backup's shards don't fit the cluster's");
      }
      int slot = whole.id() == cut.shard() ? whole.slot() : spread.get(i).slot();
      // As if each had moved once, so that this prevails over what the configuration says.
      shards.add(new ShardSpec(cut.shard(), cut.end(), spread.get(i).nodes(), slot, 1, 1));
    }
    if (shards.getLast().end() != Topology.HASHES) {
      throw new IllegalArgumentException("The backup lacks a shard");
    }
    backupAt = cuts.stream().mapToLong(ShardCut::time).min().orElseThrow();
  }

  /** Says how the new cluster differs from the old one, for an operator to vouch for. */
  public void note(List<String> differences) {
    changes = List.copyOf(differences);
  }

  /** See {@link ForReading}. */
  public void setForReading(boolean beside) {
    forReading = beside;
  }

  /** In the order of the backup's. */
  public List<ShardSpec> shards() {
    return List.copyOf(shards);
  }

  /** What each node must have as its saved map. */
  public byte[] map() {
    return SavedMap.encode(new MapUpdate(List.of(), shards), Agreement.INITIAL);
  }

  /**
   * Takes the old cluster's nodes out of a store that holds the shard's files, and holds its
   * outside calls. Every replica is changed in the same way, so they start out equal.
   */
  public void adapt(ShardSpec shard, Store store, Runnable done) {
    CommittedState state = new CommittedState(store);
    Position cut = state.position();
    state.applyMembership(new Position(cut.term(), cut.index() + 1), Bytes.EMPTY);
    Rows rows = new Rows(state);
    rows.keys(Table.DIRECTORY.key(), Integer.MAX_VALUE).stream()
        .filter(row -> !Sinks.isNote(row))
        .forEach(rows::delete);
    Builds.forgetNodes(rows);
    Placement.put(rows, shard);
    rows.delete(UpperHalf.KEY); // The halves may no longer share a node, and both have their rows.
    rows.delete(Archived.KEY);
    rows.delete(WrongClock.KEY);
    ForReading.set(rows, forReading);
    OldRestoration.takeOver(rows, backupAt);
    Restores restores = new Restores(rows);
    restores.begin(backupAt);
    restores.setHistory(history);
    changes.forEach(restores::noteChange);
    LastBuild.keepOnlyCode(rows);
    new LastLedHistory(rows).restored();
    Position last = state.position();
    state.apply(new Position(last.term(), last.index() + 1), rows.seal(state.time()));
    state.checkpointNow(index -> done.run());
  }
}
