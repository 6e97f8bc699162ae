package dev.skald.testkit.cluster;

import dev.skald.core.shard.ShardStatus;
import dev.skald.testkit.storage.SimStorage;
import java.util.List;

/**
 * A store that is lost while a peer's disk goes back by a moment. No write may be lost. If that
 * disk lacks more than the last write, the shard may wait until an operator puts the store back.
 */
final class LostStore {
  private static final long LOOK_MILLIS = 3000;

  private final Timeline time;
  private final BadDisks badDisks;
  private final Node node;
  private final int shard;
  private final Runnable putBack;

  /** Stops both nodes, and spoils their disks. */
  LostStore(
      Timeline time, BadDisks badDisks, Node node, int shard, Node peer, SimStorage.Image earlier) {
    this.time = time;
    this.badDisks = badDisks;
    this.node = node;
    this.shard = shard;
    node.crash();
    peer.crash();
    putBack = node.disk().takeStoreAway(shard);
    peer.disk().restore(earlier);
  }

  /** Plays the operator, until the node has been rebuilt. */
  void watch() {
    time.afterMillis(
        LOOK_MILLIS,
        () -> {
          if (badDisks.has(node)) {
            watch();
            if (node.up()) {
              int run = node.starts();
              var unused = node.host().status().thenAccept(replicas -> look(replicas, run));
            }
          }
        });
  }

  private void look(List<ShardStatus> replicas, int run) {
    if (replicas.stream().anyMatch(this::waitsForItsStore)) {
      time.afterMicros(0, () -> restartWithStore(run));
    }
  }

  private boolean waitsForItsStore(ShardStatus replica) {
    // Without its store it may need old entries, and so find damage in those first.
    return replica.shard() == shard
        && replica.activity().matches("waiting for a sound replica.*its (store|log) is missing.*");
  }

  private void restartWithStore(int run) {
    if (node.up() && node.starts() == run) {
      node.crash();
      putBack.run();
      node.start();
    }
  }
}
