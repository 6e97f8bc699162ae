package dev.skald.testkit.cluster;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.channel.ChannelAudit;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.CutReader;
import dev.skald.core.host.Restore;
import dev.skald.core.host.StoppedCopy;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Store;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import dev.skald.testkit.storage.SimStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A backup of a simulated cluster, taken and restored as {@code skald} does a real one's. */
public final class Snapshot {
  private static final long PATIENCE_MILLIS = 5000;

  private final List<ShardCut> cuts;
  private final List<byte[]> stores = new ArrayList<>();
  private int restores;

  private Snapshot(List<ShardCut> cuts) {
    this.cuts = cuts;
  }

  /** Copies every disk at this instant, as if the nodes had been killed, and backs the copy up. */
  public static Snapshot ofCopy(Cluster cluster) throws IOException {
    Timeline time = new Timeline();
    StoppedCopy.Waiter waiter = waiterOn(time);
    StoppedCopy copy = new StoppedCopy(cluster.founding(), waiter);
    List<StoppedCopy.Disk> disks = new ArrayList<>();
    for (Node node : cluster.nodes()) {
      SimStorage disk = new SimStorage(time::afterMicros, cluster.newRandom());
      disk.restore(node.disk().copy());
      try {
        disks.add(disk.openAsCopy(node.index()));
      } catch (DamagedException damage) {
        copy.lacks(node.index(), String.valueOf(damage.getMessage()));
      }
    }
    List<StoppedCopy.Part> parts = copy.read(disks);
    Snapshot snapshot = new Snapshot(parts.stream().map(StoppedCopy.Part::cut).toList());
    for (StoppedCopy.Part shard : parts) {
      snapshot.stores.add(bytesOf(shard.files(), waiter));
    }
    return snapshot;
  }

  private static StoppedCopy.Waiter waiterOn(Timeline time) {
    return new StoppedCopy.Waiter() {
      @Override
      public <T> T await(CompletableFuture<T> result) throws IOException {
        if (!time.runUntil(result::isDone, PATIENCE_MILLIS)) {
          throw new IOException("A disk of the copy does not answer");
        }
        return result.join();
      }
    };
  }

  private static byte[] bytesOf(Store.Export files, StoppedCopy.Waiter waiter) throws IOException {
    Output store = new Output(1024);
    for (int part = 0; part < files.parts().size(); part++) {
      CompletableFuture<byte[]> bytes = new CompletableFuture<>();
      files.read(part, 0, (int) files.parts().get(part).size(), bytes::complete);
      store.raw(waiter.await(bytes));
    }
    return store.toBytes();
  }

  /** Takes backups of one cluster, while its time passes. A subclass may bring about faults. */
  public static class Taker implements Backup.Cluster {
    private final Cluster cluster;
    private final RandomGenerator random;

    public Taker(Cluster cluster) {
      this.cluster = cluster;
      random = cluster.newRandom();
    }

    /** Makes one attempt, which any fault may spoil. */
    public Snapshot take() throws IOException {
      Backup backup = new Backup(this);
      Snapshot snapshot = new Snapshot(backup.cut());
      beforeCopying(snapshot.cuts);
      for (ShardCut cut : snapshot.cuts) {
        snapshot.stores.add(copy(cut, backup));
      }
      for (ShardCut spare : backup.spares()) {
        Node node = cluster.node(spare.node());
        if (node.up()) {
          var unused = node.host().cuts().release(spare.shard(), spare.number());
        }
      }
      return snapshot;
    }

    /** Runs once every shard has saved its cut. */
    protected void beforeCopying(List<ShardCut> cuts) {}

    private byte[] copy(ShardCut cut, Backup backup) throws IOException {
      Output store = new Output(1024);
      try {
        for (int i = 0; i < cut.parts().size(); i++) {
          int part = i;
          for (long at = 0; at < cut.parts().get(part).size(); at += CutReader.MAX_READ) {
            long offset = at;
            store.raw(
                ask(
                    cut.node(),
                    node ->
                        node.read(cut.shard(), cut.number(), part, offset, CutReader.MAX_READ)));
          }
        }
        ask(cut.node(), node -> node.release(cut.shard(), cut.number()));
      } catch (IOException lost) {
        return copy(backup.spareOf(cut.shard(), cut.number()), backup);
      }
      return store.toBytes();
    }

    @Override
    public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
      List<Node> running = cluster.nodes().stream().filter(Node::up).toList();
      if (running.isEmpty()) {
        throw new IOException("No node runs");
      }
      Node node = running.get(random.nextInt(running.size()));
      Map<Integer, Response> responses = new TreeMap<>();
      long askedAt = millis();
      long[] heardAt = new long[requests.size()];
      for (int i = 0; i < requests.size(); i++) {
        int place = i;
        List<Request> alone = List.of(requests.get(i));
        cluster
            .time()
            .afterMillis(
                random.nextInt(8),
                () ->
                    node.submit(
                        alone,
                        answer -> {
                          heardAt[place] = millis();
                          responses.put(place, answer.getFirst());
                        }));
      }
      cluster.time().runUntil(() -> responses.size() == requests.size(), Integer.MAX_VALUE);
      List<Backup.Timed> answers = new ArrayList<>();
      for (Response response : responses.values()) {
        if (!response.code().succeeded()) {
          throw new IOException(node + " answered " + response.status());
        }
        Backup.Reached reached = Json.read(response.body(), Backup.Reached.class);
        answers.add(new Backup.Timed(askedAt, heardAt[answers.size()], reached));
      }
      return answers;
    }

    @Override
    public long millis() {
      return cluster.time().micros() / 1000;
    }

    @Override
    public Optional<ShardCut> describe(int node, int shard, long number) throws IOException {
      return ask(node, reader -> reader.describe(shard, number));
    }

    @Override
    public void sleep(long millis) {
      cluster.time().runFor(millis);
    }

    private <T> T ask(int index, Function<CutReader, CompletableFuture<T>> question)
        throws IOException {
      Node node = cluster.node(index);
      if (node.up()) {
        CompletableFuture<T> answer = question.apply(node.host().cuts());
        if (cluster.time().runUntil(answer::isDone, PATIENCE_MILLIS)
            && !answer.isCompletedExceptionally()) {
          return answer.join();
        }
      }
      throw new IOException(node + " does not give its cut");
    }
  }

  /** In hash order. */
  public List<ShardCut> cuts() {
    return cuts;
  }

  /** Shows each shard's state, with its id. */
  public void forEachShard(BiConsumer<Integer, CommittedState> visit) {
    SimStorage disk = new SimStorage(new Timeline()::afterMicros, new SplittableRandom(0));
    for (int i = 0; i < cuts.size(); i++) {
      int shard = cuts.get(i).shard();
      visit.accept(shard, new CommittedState(disk.putStore(shard, stores.get(i))));
    }
  }

  /** Describes two shards that are not of one moment, if any are. */
  public Optional<String> disagreement() {
    ChannelAudit audit = new ChannelAudit();
    forEachShard((shard, state) -> audit.add(shard, new Rows(state)));
    return audit.disagreement();
  }

  /** What a backup would have held at the end of these courses through the archive. */
  public Snapshot replayed(List<ReplayPlan> replayPlans, ReplayPlan.Source archive) {
    Timeline time = new Timeline();
    StoppedCopy.Waiter waiter = waiterOn(time);
    SimStorage disk = new SimStorage(time::afterMicros, new SplittableRandom(0));
    Snapshot later = new Snapshot(replayPlans.stream().map(ReplayPlan::cut).toList());
    try {
      for (ReplayPlan replayPlan : replayPlans) {
        Store store = disk.putStore(replayPlan.cut().shard(), stores.get(replayPlan.base()));
        replayPlan.replay(store, archive, waiter::await);
        CompletableFuture<Store.Export> files = new CompletableFuture<>();
        store.export(files::complete);
        later.stores.add(bytesOf(waiter.await(files), waiter));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return later;
  }

  /** Fills the disks of a cluster whose nodes have not started. */
  void restoreInto(Cluster cluster) {
    long history = cuts.getFirst().time() + ++restores;
    Restore restore = new Restore(cuts, cluster.founders(), cluster.topology(), history);
    int[] unfinished = {0};
    for (Node node : cluster.nodes()) {
      node.disk().wipe();
      node.disk().format(List.of());
      node.disk().putMap(restore.map());
      for (int i = 0; i < cuts.size(); i++) {
        ShardSpec shard = restore.shards().get(i);
        if (shard.isOn(node.index())) {
          unfinished[0]++;
          restore.adapt(
              shard, node.disk().putStore(shard.id(), stores.get(i)), () -> unfinished[0]--);
        }
      }
    }
    if (!cluster.time().runUntil(() -> unfinished[0] == 0, 60_000)) {
      throw new IllegalStateException("The stores were not restored");
    }
  }
}
