package dev.skald.core.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Sha256;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has every shard keep the same cut. It arms each with a moment that is a little way off, both by
 * its leader's monotonic clock and as a time, for any later leader. So none waits for another.
 * {@code skald backup}, the nodes and the simulation all run this.
 */
public final class Backup {
  private static final long POLL_MILLIS = 50;
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 120_000;

  /** How long the others keep their cuts for a shard that has no leader. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** How much later than its leader a follower may apply the cut. */
  private static final long FOLLOWER_MILLIS = 1000;

  /** Two monotonic clocks may part by this much during a cut, and answers wait longer. */
  private static final long DRIFT_MILLIS = 20;

  private static final long LEAST_NOTICE_MILLIS = 20;
  private static final int MOST_ARMINGS = 6;

  /**
   * What a shard's leader answers.
   *
   * @param number that of the latest backup that it knows of
   * @param end where its range ends now. If it was asked for the cut that it was armed with, the
   *     range and the node are those of that cut.
   * @param spares the other nodes that keep the cut
   */
  public record Reached(
      long number, int shard, int end, int node, Times times, List<Integer> spares) {
    public Reached with(@Nullable Stamp stamp) {
      Times stamped = new Times(times.now, times.cut, times.armed, stamp);
      return new Reached(number, shard, end, node, stamped, spares);
    }
  }

  /**
   * In epoch milliseconds.
   *
   * @param cut the latest that the shard has reached
   * @param armed the cut of its {@link ScheduledCut}, or 0
   * @param stamp null in format 6
   */
  public record Times(
      long now,
      long cut,
      long armed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Stamp stamp) {}

  /**
   * A reading of a leader's monotonic clock, which {@code run} tells from any other.
   *
   * @param doubted the shard's latest cut that its wall clocks can't vouch for, or 0
   */
  public record Stamp(long run, long millis, long doubted) {}

  /** An answer that was made between those readings of {@link Cluster#millis}. */
  public record Timed(long askedAt, long heardAt, Reached reached) {
    /** Where that reading lies on the leader's clock. It is as wide as this round trip. */
    Request.Arm.@Nullable Window windowAt(long millis) {
      Stamp stamp = reached.times.stamp;
      return stamp == null
          ? null
          : new Request.Arm.Window(
              stamp.run, stamp.millis + millis - heardAt, stamp.millis + millis - askedAt);
    }
  }

  /** The directory's answer that tells apart two foundings of one cluster. */
  public record Founding(String id, long lastUnnamedCut) {
    /** The first shard's row that holds its secret. Formats before 4 have none. */
    public static final Key ROW = Key.of(Table.SECRET.key());

    public static Founding of(Rows rows) {
      Row.Raw secret = requireNonNull(rows.get(ROW, Row.Raw::read));
      return new Founding(idOf(secret.bytes()), Cuts.lastUnnamed(rows));
    }

    /** A hash of the secret, which gives no key away. */
    public static String idOf(byte[] secret) {
      return HexFormat.of().formatHex(Sha256.newDigest().digest(secret), 0, 8);
    }
  }

  /** The way to a cluster, and to the passing of time. */
  public interface Cluster {
    /** Sends the requests all at once, and gives their answers in the same order. */
    List<Timed> ask(List<Request.OfCut> requests) throws IOException;

    /** Empty while the node is still saving it. Throws if the node does not have it. */
    Optional<ShardCut> describe(int node, int shard, long number) throws IOException;

    /** Lets a replica's files go before their lease ends. */
    default void release(ShardCut cut) throws IOException {}

    void sleep(long millis) throws IOException;

    /** Monotonic time. */
    long millis();

    /** Gives each leader's cut, in order. It may wait for all of them at once. */
    default List<ShardCut> awaitEach(List<Reached> leaders, Wait wait) throws IOException {
      List<ShardCut> cuts = new ArrayList<>();
      for (Reached leader : leaders) {
        cuts.add(wait.forCutOf(leader));
      }
      return cuts;
    }
  }

  /** Waits until a leader has saved its cut. */
  public interface Wait {
    ShardCut forCutOf(Reached leader) throws IOException;
  }

  private final Cluster cluster;

  /**
   * For each answer of this attempt, the most that its shard's time was ahead of {@code millis}.
   */
  private final List<Long> clockLeads = new ArrayList<>();

  /** For each shard, its cut on the replicas that have yet to be tried, with no parts. */
  private final Map<Integer, Queue<ShardCut>> spares = new ConcurrentHashMap<>();

  /** Each shard's latest answer. */
  private final Map<Integer, Timed> heard = new HashMap<>();

  private long slowestRoundMillis;

  public Backup(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Makes one attempt, and gives the shards' parts in hash order. It holds all that was answered
   * before this was called.
   *
   * @throws IOException if a shard could not be reached or has not kept its cut; another attempt
   *     may succeed
   */
  public List<ShardCut> cut() throws IOException {
    clockLeads.clear();
    slowestRoundMillis = 0;
    List<Reached> shards = askAll(List.of(), hash -> new Request.Cut(hash, 0));
    for (int arming = 1; arming <= MOST_ARMINGS; arming++) {
      long number = nextNumber(shards);
      long dueAt = cluster.millis() + ((LEAST_NOTICE_MILLIS + slowestRoundMillis) << arming);
      long reached = shards.stream().mapToLong(shard -> shard.times().cut()).max().orElseThrow();
      long cut = Math.max(reached + 1, dueAt + usualClockLead());
      Map<Integer, Request.Arm.@Nullable Window> windows = new HashMap<>();
      heard.forEach((shard, answer) -> windows.put(shard, answer.windowAt(dueAt)));
      shards = askPatiently(shards, hash -> new Request.Arm(hash, number, cut, windows.get(hash)));
      // A shard that was armed after the time may have run turns that should follow the cut.
      if (cluster.millis() <= dueAt && areArmed(shards, number, cut)) {
        requireOneMoment(shards, windows, dueAt, Long.MAX_VALUE);
        // The clocks may have been read at the end of a round, and an early cut would have to wait.
        cluster.sleep(Math.max(0, dueAt + slowestRoundMillis - cluster.millis()));
        // Asking also brings the cut to a shard whose clocks are behind.
        List<Reached> keepers = askPatiently(shards, hash -> new Request.Cut(hash, cut));
        if (keepers.stream().anyMatch(each -> each.times().armed() == 0)) {
          throw new IOException("A shard's clocks could not vouch for the moment of its cut");
        }
        requireWhole(keepers, number);
        requireOneMoment(keepers, windows, dueAt, cut);
        keepers.forEach(this::noteSpares);
        return cluster.awaitEach(keepers, this::awaitSaved);
      }
    }
    throw new IOException("Another backup has come between, or a shard is ever slower to answer");
  }

  private static long nextNumber(List<Reached> shards) {
    return shards.stream().mapToLong(Reached::number).max().orElseThrow() + 1;
  }

  /**
   * A window and a time are two moments, so either every shard must have kept its window, or every
   * shard the time. One has kept its window if the same leader's latest answer still fits it.
   */
  private void requireOneMoment(
      List<Reached> shards,
      Map<Integer, Request.Arm.@Nullable Window> windows,
      long dueAt,
      long cut)
      throws IOException {
    boolean byWindows = true;
    boolean byTime = true;
    for (Reached shard : shards) {
      Request.Arm.Window given = windows.get(shard.shard());
      Request.Arm.Window latest = requireNonNull(heard.get(shard.shard())).windowAt(dueAt);
      if (given == null || latest == null || given.run() != latest.run()) {
        byWindows = false;
      } else if (Math.max(given.from() - latest.to(), latest.from() - given.to()) > DRIFT_MILLIS) {
        throw new IOException("A machine was suspended during the cut");
      }
      Stamp stamp = shard.times().stamp();
      byTime &= stamp == null || stamp.doubted() < cut;
    }
    if (!byWindows && !byTime) {
      throw new IOException("A shard changed leaders, and the clocks could not vouch for the cut");
    }
  }

  /**
   * The median, so that a few shards with wrong clocks don't set the time. Of two it is the lower,
   * since every shard waits out what a slow answer adds.
   */
  private long usualClockLead() {
    return clockLeads.stream().sorted().toList().get((clockLeads.size() - 1) / 2);
  }

  private static boolean areArmed(List<Reached> shards, long number, long cut) {
    return shards.stream().allMatch(each -> each.number() == number && each.times().armed() == cut);
  }

  /** Outlasts a shard's change of leader. */
  private List<Reached> askPatiently(List<Reached> shards, IntFunction<Request.OfCut> request)
      throws IOException {
    long end = cluster.millis() + PATIENCE_MILLIS;
    while (true) {
      try {
        return askAll(shards, request);
      } catch (IOException silence) {
        if (silence instanceof InterruptedIOException || cluster.millis() >= end) {
          throw silence;
        }
        cluster.sleep(10 * POLL_MILLIS);
      }
    }
  }

  private static void requireWhole(List<Reached> shards, long number) throws IOException {
    int end = 0;
    for (Reached shard : shards) {
      if (shard.number() != number || shard.shard() != end) {
        throw new IOException("Another backup or a split has come between");
      }
      end = shard.end();
    }
    if (end != Topology.HASHES) {
      throw new IOException("The last shard has split meanwhile");
    }
  }

  /**
   * Asks the {@code known} shards, and then whichever hold the hashes that no answer covers. Each
   * round asks about the middle of every gap, so a thousand unknown shards take about ten.
   */
  private List<Reached> askAll(List<Reached> known, IntFunction<Request.OfCut> request)
      throws IOException {
    NavigableMap<Integer, Reached> found = new TreeMap<>();
    List<Integer> hashes =
        known.isEmpty() ? gapsIn(found) : known.stream().map(Reached::shard).toList();
    for (; !hashes.isEmpty(); hashes = gapsIn(found)) {
      long askedAt = cluster.millis();
      for (Timed answer : cluster.ask(hashes.stream().map(request::apply).toList())) {
        Reached shard = answer.reached();
        heard.put(shard.shard(), answer);
        found.put(shard.shard(), shard);
        clockLeads.add(shard.times().now() - answer.askedAt());
      }
      slowestRoundMillis = Math.max(slowestRoundMillis, cluster.millis() - askedAt);
    }
    return List.copyOf(found.values());
  }

  /** Gives the middle of each. */
  private static List<Integer> gapsIn(NavigableMap<Integer, Reached> found) {
    List<Integer> middles = new ArrayList<>();
    for (int from = 0; from < Topology.HASHES; ) {
      var next = found.ceilingEntry(from);
      int to = next == null ? Topology.HASHES : next.getKey();
      if (from < to) {
        middles.add(from + (to - from) / 2);
      }
      from = next == null ? to : next.getValue().end();
    }
    return middles;
  }

  private void noteSpares(Reached kept) {
    Queue<ShardCut> cuts = new ConcurrentLinkedQueue<>();
    for (int node : kept.spares()) {
      cuts.add(new ShardCut(kept.number(), kept.shard(), kept.end(), node, 0, List.of()));
    }
    spares.put(kept.shard(), cuts);
  }

  /** The cuts that replicas should be keeping in reserve, with no parts. Any thread may ask. */
  public List<ShardCut> spares() {
    return spares.values().stream().flatMap(Queue::stream).toList();
  }

  /** The same cut of that shard, on a replica that has not been tried. Any thread may ask. */
  public ShardCut spareOf(int shard, long number) throws IOException {
    Queue<ShardCut> untried = spares.getOrDefault(shard, new ArrayDeque<>());
    long appliedBy = cluster.millis() + FOLLOWER_MILLIS;
    for (ShardCut spare; (spare = untried.peek()) != null; ) {
      try {
        ShardCut cut = awaitSaved(spare.node(), shard, number);
        untried.remove();
        return cut;
      } catch (InterruptedIOException stopping) {
        throw stopping;
      } catch (IOException lacking) {
        if (cluster.millis() < appliedBy) {
          cluster.sleep(POLL_MILLIS);
        } else {
          untried.remove();
        }
      }
    }
    throw new IOException("No replica of shard " + shard + " has kept its cut");
  }

  private ShardCut awaitSaved(Reached leader) throws IOException {
    try {
      return awaitSaved(leader.node(), leader.shard(), leader.number());
    } catch (IOException lost) {
      if (lost instanceof InterruptedIOException || leader.spares().isEmpty()) {
        throw lost;
      }
      return spareOf(leader.shard(), leader.number());
    }
  }

  private ShardCut awaitSaved(int node, int shard, long number) throws IOException {
    for (long waited = 0; waited < CHECKPOINT_TIMEOUT_MILLIS; waited += POLL_MILLIS) {
      Optional<ShardCut> cut = cluster.describe(node, shard, number);
      if (cut.isPresent()) {
        return cut.get();
      }
      cluster.sleep(POLL_MILLIS);
    }
    throw new IOException("Shard " + shard + " can't save its state; is its disk full?");
  }
}
