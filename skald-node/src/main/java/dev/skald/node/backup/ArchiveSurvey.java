package dev.skald.node.backup;

import static dev.skald.node.backup.ArchiveIndex.PERIOD_MILLIS;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.Shipment;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Adds the archive's heads to chains, but for any that is damaged, until they reach a cut or can go
 * no further. It reads a period at a time, and none beyond a gap. See journal/restore-cost.md.
 */
final class ArchiveSurvey {
  /** The most periods that are read at once. */
  static final int PERIODS_AT_ONCE = 6;

  /** So few objects are quickly read themselves, which also shows whether a head is damaged. */
  private static final int FEW = 4 * ObjectStore.AT_ONCE;

  /** A chain that is further behind than this waits for no object of the next period alone. */
  private static final long LAG_MILLIS = PERIOD_MILLIS / 2;

  private record Head(String name, Optional<Shipment> shipment) {}

  /** The heads of the objects whose last cut is before {@code end}, from an earlier period's on. */
  private record Period(long end, List<Head> heads) {}

  private final Archive archive;
  private final Chains chains;
  private final long from;
  private final long upTo;
  private final Consumer<String> warn;
  private long furthest;

  ArchiveSurvey(Archive archive, Chains chains, long upTo, Consumer<String> warn) {
    this.archive = archive;
    this.chains = chains;
    this.upTo = upTo;
    this.warn = warn;
    from = chains.start();
  }

  /**
   * Gives the latest cut that it has seen any object reach.
   *
   * @param added runs after each period, and may settle the chains
   */
  long run(int periodsAtOnce, Runnable added) throws IOException {
    List<Period> read = new ArrayList<>();
    try (Requests<Period> periods = new Requests<>(read::add)) {
      long next = from;
      for (int asked = 0; ; asked--) {
        for (; asked < periodsAtOnce && next <= upTo; asked++, next = endOfPeriodAt(next)) {
          periods.add(next, this::readPeriodFrom);
        }
        if (asked == 0) {
          break;
        }
        periods.finishAllBut(asked - 1);
        Period period = read.removeFirst();
        period.heads.forEach(this::add);
        if (!catchesUpWith(period.end) || chains.latest() >= upTo) {
          break;
        }
        added.run();
        if (period.heads.isEmpty()) { // The cluster may have been stopped for months.
          next = Math.max(next, Math.min(upTo, archive.firstCutFrom(next)));
        }
      }
    }
    return Math.max(furthest, chains.furthest());
  }

  private long endOfPeriodAt(long cut) {
    return Math.min(ArchiveIndex.periodOf(cut) + PERIOD_MILLIS - 1, upTo) + 1;
  }

  private Period readPeriodFrom(long start) throws IOException {
    long end = endOfPeriodAt(start);
    List<String> names = new ArrayList<>();
    archive.listBetween(
        start,
        end,
        name -> {
          if (Shipment.mayLieBetween(name, from, upTo)) {
            names.add(name);
          }
        });
    Map<String, Shipment> indexed =
        names.size() > FEW ? archive.index().read(ArchiveIndex.periodOf(start)) : Map.of();
    List<Head> heads = new ArrayList<>();
    try (Requests<Head> requests = new Requests<>(heads::add)) {
      for (String name : names) {
        Shipment head = indexed.get(name);
        if (head != null) {
          heads.add(new Head(name, Optional.of(head)));
        } else {
          requests.add(name, this::headOf);
        }
      }
      requests.finish();
    }
    return new Period(end, heads);
  }

  /** An object is named by its last cut, so one that came late may be far ahead. */
  private boolean catchesUpWith(long end) throws IOException {
    long wanted = end > upTo ? upTo : end - LAG_MILLIS;
    for (long stuck = chains.firstEnd().cut(); stuck < wanted; ) {
      searchAhead(end, stuck);
      long reached = chains.firstEnd().cut();
      if (reached == stuck) {
        return false;
      }
      stuck = reached;
    }
    return true;
  }

  /** Reads only those objects from {@code start} on that may follow that cut, until all pass it. */
  private void searchAhead(long start, long stuck) throws IOException {
    try (Requests<Head> heads = new Requests<>(this::add)) {
      long[] unchecked = {Long.MAX_VALUE};
      archive.listFrom(
          Shipment.namesFrom(start),
          name -> {
            long cut = Shipment.lastCutOf(name);
            furthest = Math.max(furthest, cut);
            if (cut > unchecked[0]) {
              unchecked[0] = Long.MAX_VALUE;
              heads.finish();
              if (chains.firstEnd().cut() > stuck) {
                return false;
              }
            }
            if (Shipment.firstCutOf(name) <= stuck) {
              unchecked[0] = cut;
              heads.add(name, this::headOf);
            }
            return true;
          });
      heads.finish();
    }
  }

  private void add(Head head) {
    head.shipment.ifPresent(intact -> chains.add(head.name, intact));
  }

  private Head headOf(String name) throws IOException {
    try (InputStream in = archive.openStart(name)) {
      return new Head(name, Optional.of(Shipment.read(in)));
    } catch (ObjectStore.UndecryptableException damaged) {
      warn.accept(damaged.getMessage() + ", so it is left out.");
      return new Head(name, Optional.empty());
    }
  }
}
