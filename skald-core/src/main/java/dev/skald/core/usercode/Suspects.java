package dev.skald.core.usercode;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often a process has ended in each piece of work, on this node and on the peers that
 * have told it. Each node keeps and reports only its own deaths, and drops them once the work has
 * committed anywhere. Any thread may use it.
 *
 * <p>No count proves guilt, since a process can be killed at any moment. So a count only ever makes
 * work wait, and a report that is lost or stale can only cost time. See
 * journal/fatal-work-and-the-next-leader.md.
 */
public final class Suspects {
  /** How many of its own a node keeps. */
  static final int MOST = 64;

  /** One death is what any kill leaves. */
  private static final int FATAL_DEATHS = 2;

  /** The waits from that many on. Sound work outlasts a run of six kills in half an hour. */
  private static final long[] WAIT_MILLIS = {30_000, 120_000, 300_000, 300_000, 300_000, 3_600_000};

  private static final int MOST_DEATHS = FATAL_DEATHS + WAIT_MILLIS.length - 1;

  /** A single death is reported for this long after the start, and a report is believed as long. */
  private static final long NEWS_MILLIS = 60_000;

  private record Deaths(long work, int count) {
    static Deaths read(Input in) {
      return new Deaths(in.i64(), Math.clamp(in.varint(), 1, MOST_DEATHS));
    }
  }

  /** A peer's deaths, and those of them whose work has since committed here. */
  private record Report(long heardAt, Set<Deaths> open, Set<Deaths> cleared) {}

  /** When this node first made some work wait for that many deaths. */
  private record Wait(int deaths, long since) {}

  private final LongBuffer saved;
  private final long startedAt;

  /** The latest first. */
  private final SequencedMap<Long, Integer> own = new LinkedHashMap<>();

  private final Map<Integer, Report> reports = new HashMap<>();
  private final SequencedMap<Long, Wait> waits = new LinkedHashMap<>();
  private volatile Map<Long, Integer> totals = Map.of();
  private volatile int version;

  /** {@code saved} holds {@link #MOST} pairs of a fingerprint and its count, the latest first. */
  Suspects(LongBuffer saved, long now) {
    this.saved = saved;
    startedAt = now;
    for (int at = 0; at < 2 * MOST; at += 2) {
      if (saved.get(at) != 0 && saved.get(at + 1) > 0) {
        own.put(saved.get(at), Math.clamp(saved.get(at + 1), 1, MOST_DEATHS));
      }
    }
    if (!own.isEmpty()) {
      save();
    }
  }

  /** The last process ended in that work. */
  synchronized void diedIn(long work) {
    accuse(work, 1);
  }

  /** The work has been seen to end this process, which needs no second death as evidence. */
  synchronized void caught(long work) {
    accuse(work, FATAL_DEATHS);
  }

  private void accuse(long work, int least) {
    own.putFirst(work, Math.clamp(own.getOrDefault(work, 0) + 1L, least, MOST_DEATHS));
    if (own.size() > MOST) {
      own.pollLastEntry();
    }
    save();
  }

  /** Whether a process has ended in that work since a run of it is known to have committed. */
  boolean contains(long work) {
    Map<Long, Integer> known = totals;
    return !known.isEmpty() && known.containsKey(work);
  }

  /**
   * How long the work has still to wait on this node, whichever of its leaders asks. The wait
   * varies with the work, to part a culprit from what happened to run beside it.
   */
  synchronized long millisToWait(long work, long now) {
    int deaths = totals.getOrDefault(work, 0);
    if (deaths < FATAL_DEATHS) {
      return 0;
    }
    Wait wait = waits.get(work);
    if (wait == null || wait.deaths < deaths) {
      wait = new Wait(deaths, now);
      waits.putLast(work, wait);
      if (waits.size() > 4 * MOST) {
        waits.pollFirstEntry();
      }
    }
    long least = WAIT_MILLIS[deaths - FATAL_DEATHS];
    return Math.max(0, wait.since + least + Math.floorMod(work, least + 1) / 2 - now);
  }

  /**
   * How long a new leader lets the work wait for the last one, if that is silent. That one may have
   * died in it too, and this leader's death would then take the shard's majority.
   */
  synchronized long millisToAwaitFormerLeader(long work, long now) {
    boolean news = isNews(work, now) || totals.getOrDefault(work, 0) > own.getOrDefault(work, 0);
    return news ? WAIT_MILLIS[0] : 0;
  }

  private boolean isNews(long work, long now) {
    return now - startedAt < NEWS_MILLIS || totals.getOrDefault(work, 0) >= FATAL_DEATHS;
  }

  /** A run of the work has committed. */
  synchronized void acquit(long work) {
    own.remove(work);
    waits.remove(work);
    for (Report report : reports.values()) {
      report.open.stream().filter(deaths -> deaths.work == work).forEach(report.cleared::add);
      report.open.removeAll(report.cleared);
    }
    save();
  }

  /** Changes whenever peers should be told at once. It is 0 until there is anything to tell. */
  public int version() {
    return version;
  }

  /** What to tell a peer. If that is nothing, it gives null unless {@code evenIfEmpty}. */
  public synchronized byte @Nullable [] reportFor(int node, long now, boolean evenIfEmpty) {
    List<Deaths> told =
        own.entrySet().stream()
            .filter(entry -> isNews(entry.getKey(), now))
            .map(entry -> new Deaths(entry.getKey(), entry.getValue()))
            .toList();
    Report theirs = reports.get(node);
    List<Deaths> cleared = theirs == null ? List.of() : List.copyOf(theirs.cleared);
    if (told.isEmpty() && cleared.isEmpty() && !evenIfEmpty) {
      return null;
    }
    Output out = new Output(32);
    for (List<Deaths> list : List.of(told, cleared)) {
      out.varint(list.size());
      list.forEach(deaths -> out.i64(deaths.work).varint(deaths.count));
    }
    return out.toBytes();
  }

  /** Takes what {@link #reportFor} gave a peer, in place of its last report. */
  public synchronized void hear(int node, Input in, long now) {
    Set<Deaths> open = new LinkedHashSet<>(in.list(Deaths::read));
    List<Deaths> committedThere = in.list(Deaths::read);
    Report last = reports.remove(node);
    Set<Deaths> cleared = new LinkedHashSet<>(last == null ? Set.of() : last.cleared);
    cleared.retainAll(open);
    open.removeAll(cleared);
    if (!open.isEmpty() || !cleared.isEmpty()) {
      reports.put(node, new Report(now, open, cleared));
    }
    for (Deaths deaths : committedThere) {
      if (own.remove(deaths.work, deaths.count)) {
        acquit(deaths.work);
      }
    }
    addUp();
  }

  /** Forgets the reports that their senders no longer repeat. */
  public void forgetOld(long now) {
    if (!totals.isEmpty()) {
      synchronized (this) {
        if (reports.values().removeIf(report -> now - report.heardAt > NEWS_MILLIS)) {
          addUp();
        }
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  private void save() {
    var suspects = own.entrySet().iterator();
    for (int at = 0; at < 2 * MOST; at += 2) {
      Map.Entry<Long, Integer> suspect = suspects.hasNext() ? suspects.next() : Map.entry(0L, 0);
      saved.put(at, suspect.getKey()).put(at + 1, suspect.getValue());
    }
    addUp();
    version++;
  }

  private void addUp() {
    Map<Long, Integer> sums = new HashMap<>(own);
    for (Report report : reports.values()) {
      report.open.forEach(deaths -> sums.merge(deaths.work, deaths.count, Integer::sum));
    }
    sums.replaceAll((work, count) -> Math.min(count, MOST_DEATHS));
    totals = sums;
  }
}
