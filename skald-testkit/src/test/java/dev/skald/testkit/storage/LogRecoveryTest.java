package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Log;
import dev.skald.core.port.Storage;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Whatever happens, each replica's log comes back as some prefix of what was written to it. */
class LogRecoveryTest {
  private static final List<Integer> SHARDS = List.of(0, 1, 2);

  @Test
  void crashesLoseNothingSynced() {
    Cases.check(
        500,
        any -> {
          new Run(any.seed(), false).go();
        });
  }

  @Test
  void damageLeavesAPrefix() {
    Cases.check(
        500,
        any -> {
          new Run(any.seed(), true).go();
        });
  }

  @Test
  void erasureTakesOnlyWhatWasReleased() {
    Cases.check(
        500,
        any -> {
          boolean damage = any.flag();
          Run run = new Run(any.seed(), damage);
          run.erasing = true;
          run.go();
        });
  }

  @Test
  void relocationLosesNothing() {
    Cases.check(
        500,
        any -> {
          boolean damage = any.flag();
          boolean erasing = any.flag();
          Run run = new Run(any.seed(), damage);
          run.erasing = erasing;
          run.leaderless = true;
          run.go();
        });
  }

  @Test
  void norDoesThatOfAStuckStoresEntries() {
    Cases.check(
        500,
        any -> {
          boolean damage = any.flag();
          boolean erasing = any.flag();
          Run run = new Run(any.seed(), damage);
          run.erasing = erasing;
          run.leaderless = true;
          run.stuck = true;
          run.go();
        });
  }

  /** This seed strikes one bit twice. Mending it would bring back a frame that a start dropped. */
  @Test
  void laterDamageDoesNotMendEarlierDamage() {
    Run run = new Run(6896, true);
    run.erasing = true;
    run.go();
  }

  private static final class Struck extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * A log's contents after some write. Entries are never changed, so they are shared.
   *
   * @param committed one index, or several after a restart that fitted states which differ only in
   *     a commit beyond their end
   */
  private record State(
      int term, int vote, long first, List<Log.Entry> entries, List<Long> committed) {
    long last() {
      return first + entries.size() - 1;
    }

    long firstNeeded(long released) {
      return Math.max(first, released + 1);
    }

    Log.Entry at(long index) {
      return entries.get((int) (index - first));
    }

    State with(Log.Entry entry, long nowCommitted) {
      boolean joins = entry.index() > first && entry.index() <= last() + 1;
      List<Log.Entry> kept =
          new ArrayList<>(joins ? entries.subList(0, (int) (entry.index() - first)) : List.of());
      kept.add(entry);
      List<Long> raised = committed.stream().map(c -> Math.max(c, nowCommitted)).toList();
      return new State(term, vote, joins ? first : entry.index(), kept, raised);
    }
  }

  private static final class Model {
    /** Every state that the disk has been through, the last being the current one. */
    final List<State> history = new ArrayList<>();

    Log log;
    long trimmed;

    /** The most trimmed since the last start, which holds if a clear since then is lost. */
    long mostReleased;

    /**
     * What had been trimmed before each clear since the last start, by its place in the history.
     */
    final NavigableMap<Integer, Long> releasedBeforeClear = new TreeMap<>();

    State now() {
      return history.getLast();
    }

    int lastSynced() {
      return history.size() - 1 - (int) (log.written() - log.synced());
    }
  }

  private static final class Run {
    static final int READ = 75;

    final VirtualLoop time = new VirtualLoop();
    final Random random;
    final SimStorage disk;
    final boolean damage;
    boolean erasing;

    /** Whether the first shard seldom does anything, and never hears of a commit. */
    boolean leaderless;

    /** Whether the shard that waits does so for its store, and has committed its entries. */
    boolean stuck;

    final List<Model> models = new ArrayList<>();

    Run(long seed, boolean damage) {
      this.random = new Random(seed);
      this.damage = damage;
      disk = new SimStorage(time, new SplittableRandom(seed), 4096);
      disk.format(SHARDS);
      disk.logDisk().cached = seed % 2 != 0;
      Storage storage = disk.start(true);
      for (int shard : SHARDS) {
        Model model = new Model();
        State founded = new State(1, Log.NO_VOTE, 1, List.of(), List.of(0L));
        model.history.add(new State(0, Log.NO_VOTE, 1, List.of(), List.of(0L)));
        model.history.add(founded);
        model.history.add(founded.with(new Log.Entry(1, 1, 0, new byte[0]), 0));
        model.log = storage.openLog(shard, time.loop);
        models.add(model);
      }
    }

    void go() {
      for (int life = 0; life < 6; life++) {
        strikeAfter(random.nextInt(400));
        try {
          for (int steps = random.nextInt(200); steps > 0; steps--) {
            step(models.get(random.nextInt(models.size())));
          }
        } catch (Struck expected) {
          // The process died between two changes to the disk.
        }
        restart();
      }
    }

    void strikeAfter(int changes) {
      int[] left = {changes};
      disk.logDisk().beforeChange =
          () -> {
            if (left[0]-- == 0) {
              throw new Struck();
            }
          };
    }

    boolean waits(Model model) {
      return leaderless && model.equals(models.getFirst());
    }

    void step(Model model) {
      State now = model.now();
      model.log.setStoreStuck(stuck && waits(model));
      int choice = waits(model) && random.nextInt(10) > 0 ? READ : random.nextInt(100);
      if (choice < 50) {
        append(model, now.last() + 1);
      } else if (choice < 55) {
        append(model, Math.max(model.trimmed + 1, now.last() - random.nextInt(12)));
      } else if (choice < 56) {
        append(model, now.last() + 2 + random.nextInt(5));
      } else if (choice < 57) {
        long stored = random.nextInt(2) * random.nextLong(now.last() + 5);
        model.log.clear(stored);
        model.releasedBeforeClear.put(model.history.size(), model.trimmed);
        model.history.add(new State(now.term(), now.vote(), stored + 1, List.of(), List.of(0L)));
        model.trimmed = 0;
      } else if (choice < 61) {
        int vote = random.nextInt(3);
        model.log.saveTerm(now.term() + 1, vote);
        model.history.add(
            new State(now.term() + 1, vote, now.first(), now.entries(), now.committed()));
      } else if (choice < 72) {
        model.trimmed = Math.max(model.trimmed, now.last() - random.nextInt(4));
        model.mostReleased = Math.max(model.mostReleased, model.trimmed);
        model.log.trim(model.trimmed, random.nextBoolean() ? 0 : model.trimmed);
      } else if (choice < 74) {
        disk.setFull(random.nextInt(4) == 0);
      } else if (choice < 79) {
        readAndCompare(model);
      } else if (choice < 80 && erasing) {
        disk.eraseLog();
      } else {
        time.run(random.nextInt(10) == 0 ? 600_000 : random.nextInt(2000));
      }
      assertThat(model.log.lastIndex()).isEqualTo(model.now().last());
      assertThat(model.log.firstIndex()).isLessThanOrEqualTo(model.log.lastIndex() + 1);
      assertThat(model.log.firstIndex()).isGreaterThanOrEqualTo(model.now().first());
    }

    void append(Model model, long index) {
      byte[] payload = new byte[random.nextInt(20) == 0 ? 1500 : 8 + random.nextInt(100)];
      random.nextBytes(payload);
      Log.Entry entry = new Log.Entry(index, model.now().term(), random.nextInt(9), payload);
      long committed = waits(model) && !stuck ? 0 : index - 1;
      model.log.append(entry, committed);
      model.history.add(model.now().with(entry, committed));
    }

    /** A read never gives an entry that has been replaced, however the two cross. */
    void readAndCompare(Model model) {
      model.log.read(
          Math.max(1, model.now().last() - random.nextInt(10)),
          random.nextInt(500),
          entries -> entries.forEach(e -> assertThat(same(e, model.now().at(e.index()))).isTrue()));
    }

    void restart() {
      List<Integer> synced = models.stream().map(Model::lastSynced).toList();
      time.dropEvents();
      disk.setFull(false);
      if (random.nextBoolean()) {
        disk.powerLoss();
      }
      if (damage && random.nextBoolean()) {
        disk.damageLog();
      }
      // A flip may cost something at the next start, and never again.
      boolean flipped = disk.holdsDamage();
      Storage storage = startDespiteStrikes();
      for (int shard : SHARDS) {
        Model model = models.get(shard);
        model.log = storage.openLog(shard, time.loop);
        recognize(model, flipped ? 0 : synced.get(shard), flipped);
      }
      // What a restart has shown must be durable.
      if (random.nextInt(4) == 0 && !flipped) {
        disk.powerLoss();
        restart();
      }
    }

    Storage startDespiteStrikes() {
      strikeAfter(random.nextInt(6));
      try {
        return disk.start(!damage);
      } catch (Struck expected) {
        disk.powerLoss();
        return startDespiteStrikes();
      } finally {
        disk.logDisk().beforeChange = () -> {};
      }
    }

    /** Finds the recovered state in the history, at or after {@code atLeast}, and goes on there. */
    void recognize(Model model, int atLeast, boolean flipped) {
      Log log = model.log;
      List<Log.Entry> held = new ArrayList<>();
      for (long index = log.firstIndex(); index <= log.lastIndex(); index++) {
        log.read(index, 0, entries -> held.add(entries.isEmpty() ? null : entries.getFirst()));
      }
      long first = log.firstIndex();
      time.settle();
      held.removeIf(entry -> entry == null);
      int found = model.history.size() - 1;
      long released = atLeast == found ? model.trimmed : model.mostReleased;
      Predicate<State> fits =
          state -> matches(state, model, held) && (flipped || first <= state.firstNeeded(released));
      while (found >= atLeast && !fits.test(model.history.get(found))) {
        found--;
      }
      assertThat(found)
          .as("a state that was written, of which nothing unreleased is trimmed")
          .isGreaterThanOrEqualTo(atLeast);
      State state = model.history.get(found);
      List<Long> committed =
          model.history.subList(atLeast, found + 1).stream()
              .filter(twin -> matches(twin, model, held))
              .flatMap(twin -> twin.committed().stream())
              .distinct()
              .toList();
      if (!flipped) {
        long needed = state.firstNeeded(released);
        assertThat(held.stream().filter(entry -> entry.index() >= needed).count())
            .isEqualTo(Math.max(0, state.last() - needed + 1));
      }
      // Entries that a lost clear has brought back were released before it, and still are.
      Map.Entry<Integer, Long> lostClear = model.releasedBeforeClear.higherEntry(found);
      model.trimmed = lostClear == null ? model.trimmed : lostClear.getValue();
      model.releasedBeforeClear.clear();
      model.history.subList(found, model.history.size()).clear();
      model.history.add(
          new State(state.term(), state.vote(), state.first(), state.entries(), committed));
      model.trimmed = Math.max(Math.min(model.trimmed, state.last()), log.firstIndex() - 1);
      model.mostReleased = model.trimmed;
      log.trim(model.trimmed, 0);
    }

    static boolean matches(State state, Model model, List<Log.Entry> held) {
      Log log = model.log;
      return state.term() == log.term()
          && state.vote() == log.vote()
          && state.last() == log.lastIndex()
          && state.first() <= log.firstIndex()
          && state.committed().stream()
              .anyMatch(c -> Math.min(c, state.last()) == log.committedIndex())
          && held.stream()
              .allMatch(e -> e.index() >= state.first() && same(e, state.at(e.index())));
    }

    static boolean same(Log.Entry a, Log.Entry b) {
      return a.term() == b.term()
          && a.previousTerm() == b.previousTerm()
          && Arrays.equals(a.payload(), b.payload());
    }
  }
}
