package dev.skald.core.host;

import dev.skald.core.archive.Segmenter;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.channel.ChannelAudit;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.legacy.Migration;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.Reconfiguration;
import dev.skald.core.reconfiguration.SplitEntry;
import dev.skald.core.replication.Exclusion;
import dev.skald.core.saga.UnconfirmedEndings;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a backup from the disks of a stopped cluster, and changes them in doing so. Each shard is
 * taken from the replica that would win an election, with all of its log applied. That holds every
 * commit, and nothing leaves a shard before its commit, so the shards agree with each other. It may
 * also hold a batch that never committed, whose sagas are {@link UnconfirmedEndings listed}.
 */
public final class StoppedCopy {
  private static final int READ_BYTES = 2 << 20;
  private static final int CHECKPOINT_BYTES = 8 << 20;

  /** One node's disk. What it opens calls back only during {@link Waiter#await}. */
  public interface Disk {
    int node();

    byte @Nullable [] savedHistory();

    /** The shards that it has anything of. */
    List<Integer> shards();

    Log log(int shard);

    Store store(int shard);
  }

  /** Lets the disks work until they have given a result. */
  public interface Waiter {
    <T> T await(CompletableFuture<T> result) throws IOException;
  }

  /** One shard of the backup. The caller closes its {@code files}. */
  public record Part(ShardCut cut, Store.Export files, int copies) {}

  /** A shard's state, and the node whose disk holds it. */
  private record Saved(int node, int end, List<Integer> members, long time, Store.Export files) {}

  /** A log whose store is lost, and where it ends. */
  private record Tail(int node, Log log, Position last) {}

  private record Half(int node, int shard) {}

  private interface EntryVisitor {
    void visit(Log.Entry entry) throws IOException;
  }

  private final Topology founding;
  private final Waiter waiter;
  private final Set<Integer> outdated = new HashSet<>();
  private final ChannelAudit audit = new ChannelAudit();

  /** What is wrong with each node's disk, for an operator. */
  private final Map<Integer, String> faults = new TreeMap<>();

  /** The upper halves of the splits in the logs, as each began. */
  private final Map<Integer, Saved> splitOff = new HashMap<>();

  /** The upper halves that nodes may have yet to begin, since the split is still in their logs. */
  private final Set<Half> splitting = new HashSet<>();

  /** {@code founding} are the shards by the cluster's configuration. */
  public StoppedCopy(Topology founding, Waiter waiter) {
    this.founding = founding;
    this.waiter = waiter;
  }

  /** Notes a node whose disk is not among those to be {@linkplain #read read}, and why. */
  public void lacks(int node, String reason) {
    faults.putIfAbsent(node, reason);
  }

  /** Notes a node that has run since its disk was copied. That disk counts towards no majority. */
  public void startedAgain(int node) {
    outdated.add(node);
    lacks(
        node, "the folders are not from one stop, since another has heard of a later start of it");
  }

  /** Gives the shards in hash order. Each needs a majority of its replicas. */
  public List<Part> read(List<? extends Disk> all) throws IOException {
    List<? extends Disk> disks = ofLatestHistory(all);
    List<Saved> saved = new ArrayList<>();
    for (int id = 0; id < Topology.HASHES; id = saved.getLast().end()) {
      saved.add(save(id, disks));
    }
    Optional<String> disagreement = audit.disagreement();
    if (disagreement.isPresent()) {
      throw new IOException(
          "The copy's folders are not from one stop, since %s. Messages would be lost or repeated"
              .formatted(disagreement.get()));
    }
    // No shard lacks anything from before the latest time that any of them has seen.
    long time = saved.stream().mapToLong(Saved::time).max().orElseThrow();
    List<Part> parts = new ArrayList<>();
    int id = 0;
    for (Saved shard : saved) {
      ShardCut cut = new ShardCut(0, id, shard.end(), shard.node(), time, shard.files().parts());
      parts.add(new Part(cut, shard.files(), shard.members().size()));
      id = shard.end();
    }
    return parts;
  }

  /** Leaves out the disks that it disowns, which nothing since has counted on. */
  private List<? extends Disk> ofLatestHistory(List<? extends Disk> disks) throws IOException {
    History latest =
        disks.stream()
            .map(StoppedCopy::historyOf)
            .max(Comparator.comparingInt(History::depth))
            .orElse(History.FIRST);
    for (Disk disk : disks) {
      if (!latest.continues(historyOf(disk))) {
        throw new IOException(
            "The copy has folders of unrelated histories: n%d is of %s, and another of %s. Take one history's data folders out of it"
                .formatted(disk.node() + 1, historyOf(disk), latest));
      }
    }
    List<Disk> current = new ArrayList<>();
    for (Disk disk : disks) {
      if (latest.disowns(disk.node(), historyOf(disk))) {
        lacks(disk.node(), "its data is from before assume-lost");
      } else {
        current.add(disk);
      }
    }
    return current;
  }

  private static History historyOf(Disk disk) {
    return HistoryGate.decode(disk.savedHistory());
  }

  private Saved save(int id, List<? extends Disk> disks) throws IOException {
    Saved inherited = splitOff.remove(id);
    Position best = inherited == null ? Position.NONE : inherited.files().position();
    Disk winner = null;
    Tail tail = null;
    Map<Integer, Position> sound = new HashMap<>();
    for (Disk disk : disks) {
      Position last = lastOf(id, disk);
      boolean notBegun = splitting.contains(new Half(disk.node(), id));
      if ((last.index() > 0 || notBegun)
          && !disk.log(id).rebuilding()
          && !outdated.contains(disk.node())) {
        sound.put(disk.node(), last);
      }
      if (last.compareTo(best) > 0) {
        best = last;
        winner = disk;
      }
      if (last.equals(Position.NONE) && disk.shards().contains(id)) {
        tail = later(tail, disk, id);
      }
    }
    if (tail != null && winner != null && tail.last.compareTo(best) > 0) {
      best = tail.last;
      winner = beneath(tail, id, disks.stream().filter(d -> sound.containsKey(d.node())).toList());
    } else {
      tail = null;
    }
    if (winner == null && inherited != null) {
      return inherited; // It has done nothing of its own, and its parent had enough replicas.
    } else if (inherited != null) {
      inherited.files().close();
    }
    long holders = sound.values().stream().filter(best::equals).count();
    Saved saved = winner == null ? null : saveFrom(winner, tail, id, holders);
    if (saved == null
        || 2 * saved.members().stream().filter(sound::containsKey).count()
            <= saved.members().size()) {
      throw new IOException(
          "The copy may lack acknowledged writes, since shard %d has too few sound replicas in it.%s"
              .formatted(id, describeFaults()));
    }
    return saved;
  }

  private Saved saveFrom(Disk disk, @Nullable Tail tail, int id, long holders) throws IOException {
    try {
      return replay(id, disk, tail, holders);
    } catch (DamagedException damage) {
      throw new IOException(
          "Shard %d is damaged on n%d (%s). Take that data folder out of the copy"
              .formatted(id, disk.node() + 1, damage.getMessage()),
          damage);
    }
  }

  private @Nullable Tail later(@Nullable Tail known, Disk disk, int id) throws IOException {
    Log log = disk.log(id);
    List<Log.Entry> end =
        log.firstIndex() > log.lastIndex()
            ? List.of()
            : ask(done -> log.read(log.lastIndex(), 1, done));
    if (end.isEmpty()) {
      return known;
    }
    Position last = new Position(end.getFirst().term(), end.getFirst().index());
    return known != null && known.last.compareTo(last) >= 0
        ? known
        : new Tail(disk.node(), log, last);
  }

  /** A disk that the tail goes on from. If another is old, only the tail has the last write. */
  private Disk beneath(Tail tail, int id, List<? extends Disk> disks) throws IOException {
    for (Disk disk : disks) {
      try {
        if (follow(disk.log(id), tail, disk.store(id).position(), entry -> {}).equals(tail.last)) {
          return disk;
        }
      } catch (DamagedException gap) {
        // Another may reach further.
      }
    }
    throw new IOException(
        "The copy may lack acknowledged writes, since n%d's log of shard %d is ahead of every store in it.%s"
            .formatted(tail.node + 1, id, describeFaults()));
  }

  private String describeFaults() {
    StringBuilder text = new StringBuilder();
    faults.forEach((node, fault) -> text.append("\nn%d: %s".formatted(node + 1, fault)));
    return text.toString();
  }

  /** Where a replica's log ends, or nowhere if there is none to go by. */
  private Position lastOf(int id, Disk disk) throws IOException {
    if (!disk.shards().contains(id)) {
      return Position.NONE;
    }
    try {
      return follow(disk.log(id), null, disk.store(id).position(), entry -> noteSplit(disk, entry));
    } catch (DamagedException damage) {
      lacks(disk.node(), "shard " + id + " is damaged: " + damage.getMessage());
      return Position.NONE;
    }
  }

  private void noteSplit(Disk disk, Log.Entry entry) {
    if (SplitEntry.isIn(entry.payload())) {
      splitting.add(new Half(disk.node(), SplitEntry.read(entry.payload()).upper().id()));
    }
  }

  /**
   * Visits the entries that go on from {@code stored}, and gives the position of the last. A {@code
   * tail} takes the log's place from its first entry on.
   */
  private Position follow(Log log, @Nullable Tail tail, Position stored, EntryVisitor visitor)
      throws IOException {
    Position last = stored;
    Log ending = tail == null ? log : tail.log;
    while (last.index() < ending.lastIndex()) {
      long next = last.index() + 1;
      boolean inEnding = tail == null || next >= ending.firstIndex();
      List<Log.Entry> entries = ask(done -> (inEnding ? ending : log).read(next, READ_BYTES, done));
      if (entries.isEmpty()) {
        throw new DamagedException("its log lacks entry " + next, null);
      }
      for (Log.Entry entry : entries) {
        if (!inEnding && entry.index() >= ending.firstIndex()) {
          break;
        } else if (entry.previousTerm() != last.term()) {
          return last; // A checkpoint has outrun the log, which ends in entries that it replaced.
        }
        visitor.visit(entry);
        last = new Position(entry.term(), entry.index());
      }
    }
    return last;
  }

  /** If a quorum of disks are {@code holders} of the whole log, the cluster has kept all of it. */
  private Saved replay(int id, Disk disk, @Nullable Tail tail, long holders) throws IOException {
    long confirmed = disk.log(id).committedIndex();
    Store store = disk.store(id);
    List<byte[]> unconfirmed = new ArrayList<>();
    CommittedState state = new CommittedState(store);
    follow(
        disk.log(id),
        tail,
        store.position(),
        entry -> {
          byte[] batch = Reconfiguration.unmark(entry.payload());
          if (SplitEntry.isIn(batch)) {
            SplitEntry split = SplitEntry.read(batch);
            splitOff.put(split.upper().id(), export(disk, split.upper(), store, state));
            batch = split.batch();
          }
          Position position = new Position(entry.term(), entry.index());
          batch = Exclusion.isIn(batch) ? Bytes.EMPTY : batch;
          state.apply(position, batch);
          if (entry.index() > confirmed) {
            unconfirmed.add(Segmenter.batchIn(entry.payload()));
          }
          if (state.unsavedBytes() > CHECKPOINT_BYTES) {
            checkpoint(state);
          }
        });
    ShardSpec shard = Placement.get(new Rows(state), asItBegan(id));
    Placement placed = Placement.in(state); // The upper half of a split starts with its parent's.
    ShardSpec saved = placed == null ? shard : placed.spec();
    if (!Migration.isDue(state)) {
      audit.add(id, new Rows(state));
      if (holders < saved.quorum()) {
        listEndings(unconfirmed, state);
      }
    }
    return export(disk, shard, store, state);
  }

  private static void listEndings(List<byte[]> unconfirmed, CommittedState state) {
    Rows rows = new Rows(state);
    unconfirmed.forEach(batch -> UnconfirmedEndings.list(batch, rows, state.time()));
    if (rows.weight() > 0) {
      Position last = state.position();
      state.apply(new Position(last.term(), last.index() + 1), rows.seal(state.time()));
    }
  }

  /** A shard is founded, or else begins as the upper half of a split. */
  private ShardSpec asItBegan(int id) {
    ShardSpec shard = founding.shardOf(id);
    while (shard.id() != id) {
      shard = shard.upperHalf().holds(id) ? shard.upperHalf() : shard.lowerHalf();
    }
    return shard;
  }

  private Saved export(Disk disk, ShardSpec shard, Store store, CommittedState state)
      throws IOException {
    checkpoint(state);
    Placement placed = Placement.in(state); // The upper half of a split starts with its parent's.
    Optional<Store.Export> files =
        ask(done -> store.export(export -> done.accept(Optional.ofNullable(export))));
    return new Saved(
        disk.node(),
        shard.end(),
        placed == null ? shard.nodes() : placed.spec().nodes(),
        state.time(),
        files.orElseThrow(() -> new DamagedException("its files can't be read", null)));
  }

  private void checkpoint(CommittedState state) throws IOException {
    CompletableFuture<Long> saved = new CompletableFuture<>();
    if (state.checkpointNow(saved::complete)) {
      waiter.await(saved);
    }
  }

  private <T> T ask(Consumer<Consumer<T>> question) throws IOException {
    CompletableFuture<T> answer = new CompletableFuture<>();
    question.accept(answer::complete);
    return waiter.await(answer);
  }
}
