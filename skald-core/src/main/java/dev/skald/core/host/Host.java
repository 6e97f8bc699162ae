package dev.skald.core.host;

import dev.skald.api.App;
import dev.skald.core.context.Environment;
import dev.skald.core.model.Catalog;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Storage;
import dev.skald.core.routing.Atlas;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Leaders;
import dev.skald.core.wire.Input;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One node's core: a {@link Worker} for each loop. Its methods may be called from any thread. */
public final class Host {
  private final Environment env;
  private final List<Worker> workers = new ArrayList<>();

  /** Throws IllegalArgumentException if the application is not well formed. */
  public Host(
      App app,
      Atlas atlas,
      int node,
      Settings settings,
      Storage storage,
      List<? extends Loop> loops,
      Observer observer) {
    env = new Environment(node, atlas, new Catalog(app), settings, new Leaders(atlas), observer);
    MapKeeper map =
        new MapKeeper(
            atlas,
            storage,
            loops.getFirst(),
            () -> onEachLoop(worker -> worker.replicas().follow()));
    for (int i = 0; i < loops.size(); i++) {
      int loop = i;
      Replicas replicas =
          new Replicas(env, loops.get(i), storage, slot -> slot % loops.size() == loop, map::saved);
      workers.add(new Worker(env, loops.get(i), i, replicas));
    }
  }

  /** What this node knows of the cluster's nodes and shards. */
  public Atlas atlas() {
    return env.atlas();
  }

  public Worker worker(int loop) {
    return workers.get(loop);
  }

  /** The loop whose worker takes this frame. Throws MalformedException if it has no header. */
  public int workerFor(byte[] frame) {
    Input in = new Input(frame);
    boolean forLoop = Frames.kind(in) == Frames.Kind.RESPONSE;
    int target = in.i32();
    return Math.floorMod(forLoop ? target : env.topology().shardOf(target).slot(), workers.size());
  }

  /** Whether every replica has caught up and knows its leader. */
  public boolean healthy() {
    return workers.stream().allMatch(Worker::healthy);
  }

  /** The node believed to lead a shard. */
  public int leaderOf(int shard) {
    return env.leaders().of(shard);
  }

  /** A connection to {@code node} broke or was refused. */
  public void suspect(int node) {
    onEachLoop(worker -> worker.suspect(node));
  }

  /** An operator's word that {@code node} will never return. */
  public void assumeLost(int node) {
    onEachLoop(worker -> worker.assumeLost(node));
  }

  /** Starts handing every shard's leadership to other nodes, before a stop. */
  public void retire() {
    onEachLoop(Worker::retire);
  }

  /** How many shards this node leads. */
  public int leading() {
    return workers.stream().mapToInt(Worker::leading).sum();
  }

  /** This node's replicas, in hash order. */
  public CompletableFuture<List<ShardStatus>> status() {
    CompletableFuture<List<ShardStatus>> all = CompletableFuture.completedFuture(List.of());
    for (Worker worker : workers) {
      all =
          all.thenCombine(
              CompletableFuture.supplyAsync(worker::status, worker::execute),
              (some, more) ->
                  Stream.concat(some.stream(), more.stream())
                      .sorted(Comparator.comparingInt(ShardStatus::shard))
                      .toList());
    }
    return all;
  }

  private void onEachLoop(Consumer<Worker> task) {
    workers.forEach(worker -> worker.execute(() -> task.accept(worker)));
  }
}
