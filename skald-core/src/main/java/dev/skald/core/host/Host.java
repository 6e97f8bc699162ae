package dev.skald.core.host;

import dev.skald.api.App;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Storage;
import dev.skald.core.routing.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One node's core: a {@link Worker} for each loop. Its methods may be called from any thread. */
public final class Host {
  /** Throws IllegalArgumentException if the application is not well formed. */
  public Host(
      App app,
      Topology topology,
      int node,
      Settings settings,
      Storage storage,
      List<? extends Loop> loops,
      Observer observer) {}

  public Worker worker(int loop) {
    throw new UnsupportedOperationException();
  }

  /** The loop whose worker takes this frame. Throws MalformedException if it has no header. */
  public int workerFor(byte[] frame) {
    throw new UnsupportedOperationException();
  }

  /** Whether every replica has caught up and knows its leader. */
  public boolean healthy() {
    throw new UnsupportedOperationException();
  }

  /** A connection to {@code node} broke or was refused. */
  public void suspect(int node) {}

  /** An operator's word that {@code node} will never return. */
  public void assumeLost(int node) {}

  /** Starts handing every shard's leadership to other nodes, before a stop. */
  public void retire() {}

  /** How many shards this node leads. */
  public int leading() {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<List<ShardStatus>> status() {
    throw new UnsupportedOperationException();
  }
}
