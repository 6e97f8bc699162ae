package dev.skald.node.backup;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.Cuts;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A moment to restore: a backup, and the way from it through the archive.
 *
 * @param shards with no steps, and none at all for the backup as it is
 * @param traces of each of those
 * @param lastObject see {@link Replay#lastObject}
 */
public record RestorePoint(
    String backup,
    Contents base,
    long time,
    List<ReplayPlan> shards,
    List<Chains.Trace> traces,
    String lastObject) {

  /** An archive that ends less raggedly than this is just one whose cluster has stopped. */
  private static final long RAGGED_MILLIS = 3000;

  /** The backup as it is. */
  public static RestorePoint of(String backup, Contents base) {
    return new RestorePoint(backup, base, base.time(), List.of(), List.of(), "");
  }

  /** The latest second that every shard has after that backup. */
  public static RestorePoint latest(
      BackupBucket bucket, String backup, boolean anyOrder, Consumer<String> warn)
      throws IOException {
    Contents base = bucket.read(backup);
    if (Chains.cutOf(base.cuts()).isEmpty()) {
      return of(backup, base);
    }
    Survey survey = new Survey(bucket, backup, base, Long.MAX_VALUE, anyOrder, warn);
    long latest = survey.chains.latest();
    if (survey.furthest > latest + RAGGED_MILLIS) {
      warn.accept(
          "the archive goes on to %s for some shards, but %s. What came after is lost."
              .formatted(Instant.ofEpochMilli(survey.furthest), survey.end()));
    }
    return survey.pointAt(latest, warn);
  }

  /**
   * That time's second, from the latest of these backups that it does not precede. It never holds a
   * later write. The second that follows a backup names that too, if the archive lacks it.
   */
  public static RestorePoint at(
      BackupBucket bucket,
      List<String> backups,
      Instant time,
      boolean anyOrder,
      Consumer<String> warn)
      throws IOException {
    NavigableMap<Long, String> bases = new TreeMap<>();
    for (String name : backups) {
      OptionalLong cut =
          bucket
              .readIfIntact(name)
              .map(list -> Chains.cutOf(list.cuts()))
              .orElse(OptionalLong.empty());
      cut.ifPresent(at -> bases.put(at, name));
    }
    if (bases.isEmpty()) {
      throw new ConfigException("--at needs an intact backup of 0.6.0 or later. Leave it out");
    }
    Map.Entry<Long, String> base = bases.floorEntry(time.toEpochMilli());
    if (base == null) {
      throw refusal(time, "The earliest that can is " + Instant.ofEpochMilli(bases.firstKey()));
    }
    long cut = Math.max(base.getKey(), Cuts.secondOf(time.toEpochMilli()));
    Survey survey =
        new Survey(bucket, base.getValue(), bucket.read(base.getValue()), cut, anyOrder, warn);
    if (survey.chains.latest() < cut && cut == Cuts.secondFrom(base.getKey())) {
      warn.accept(
          "the archive lacks that second, so the restore stops at the backup of %s."
              .formatted(Instant.ofEpochMilli(base.getKey())));
      return of(base.getValue(), survey.base);
    }
    if (survey.chains.latest() < cut) {
      Long next = bases.higherKey(cut);
      throw refusal(
          time,
          "Any time from %s to %s can, but %s%s"
              .formatted(
                  Instant.ofEpochMilli(base.getKey()),
                  Instant.ofEpochMilli(survey.chains.latest()),
                  survey.end(),
                  next == null ? "" : ". The next that can is " + Instant.ofEpochMilli(next)));
    }
    return survey.pointAt(cut, warn);
  }

  private static ConfigException refusal(Instant time, String others) {
    return new ConfigException(time + " can't be restored. " + others);
  }

  /** The way there for the shards at these places, or null for the backup as it is. */
  public @Nullable Replay replayOf(IntPredicate own) {
    List<BitSet> sources = traces.stream().map(Chains.Trace::sources).toList();
    return shards.isEmpty() ? null : Replay.of(time, shards, sources, lastObject, own);
  }

  /** What an operator is told has been restored. */
  public String describe() {
    String name = "backup " + backup;
    return shards.isEmpty() ? name : name + " and its archive up to " + Instant.ofEpochMilli(time);
  }

  /**
   * The base, with the code and settings of a backup that has the build which ran at this moment.
   * Empty if none has, or if a deploy was under way.
   */
  public Optional<Contents> withItsCode(BackupStore store) throws IOException {
    if (ranOnly(base)) {
      return Optional.of(base);
    }
    for (String name : store.names().reversed()) {
      Optional<Contents> other = store.readIfIntact(name).filter(this::ranOnly);
      if (other.isPresent()) {
        return Optional.of(base.with(other.get().origin()));
      }
    }
    return Optional.empty();
  }

  private boolean ranOnly(Contents other) {
    return programs().allMatch(ran -> Long.toHexString(ran.build()).equals(other.build()));
  }

  /**
   * That backup, with the settings that every leader had at this moment. Empty if they differed, or
   * if no backup has them.
   */
  public Optional<Contents> withItsSettings(Contents chosen, BackupStore store) throws IOException {
    if (hadOnly(chosen.origin())) {
      return Optional.of(chosen);
    }
    for (String name : store.names().reversed()) {
      Optional<Origin> other = store.readIfIntact(name).map(Contents::origin).filter(this::hadOnly);
      if (other.isPresent()) {
        Origin then = other.get();
        return Optional.of(
            chosen.with(chosen.origin().with(then.settings(), then.app(), then.sealed())));
      }
    }
    return Optional.empty();
  }

  private boolean hadOnly(Origin origin) {
    long hash = origin.hashOfSettings();
    return programs().allMatch(ran -> ran.settings() == 0 || ran.settings() == hash);
  }

  private Stream<Shipment.Program> programs() {
    return traces.stream().flatMap(trace -> trace.program().stream());
  }

  /** The archive's heads, from one backup up to a cut. */
  private static final class Survey {
    private static final int LEAST_SETTLED = 20_000;

    private final String backup;
    private final Contents base;
    private final long start;
    private final Chains chains;
    private final boolean anyOrder;
    private final long furthest;
    private int settlesAt = LEAST_SETTLED;

    Survey(
        BackupBucket bucket,
        String backup,
        Contents base,
        long upTo,
        boolean anyOrder,
        Consumer<String> warn)
        throws IOException {
      this.backup = backup;
      this.base = base;
      this.anyOrder = anyOrder;
      chains = new Chains(base.cuts());
      start = chains.start();
      furthest =
          new ArchiveSurvey(bucket.archive(), chains, upTo, warn)
              .run(ArchiveSurvey.PERIODS_AT_ONCE, () -> settleSome(upTo));
    }

    /** A shard that lags leaves many steps unsettled, so the next try waits for as many more. */
    private void settleSome(long upTo) {
      if (chains.size() >= settlesAt) {
        chains.settle(offeredUpTo(Math.min(upTo, chains.latest())));
        settlesAt = LEAST_SETTLED + 2 * chains.size();
      }
    }

    private long offeredUpTo(long cut) {
      return anyOrder ? cut : chains.inOrderUpTo(cut);
    }

    String end() {
      Chains.End end = chains.firstEnd();
      return "shard %d has no entries after %s"
          .formatted(end.shard(), Instant.ofEpochMilli(end.cut()));
    }

    RestorePoint pointAt(long cut, Consumer<String> warn) {
      long ordered = offeredUpTo(cut);
      if (ordered < cut) {
        warn.accept(
            ("the restore stops at %s. A wrong clock, or a leader that was suspended or died, may have put a client's"
                    + " writes out of order in each later second up to %s. --any-order accepts that.")
                .formatted(Instant.ofEpochMilli(ordered), Instant.ofEpochMilli(cut)));
      }
      if (ordered == start) {
        return of(backup, base);
      }
      chains.settle(ordered);
      return new RestorePoint(
          backup,
          base,
          ordered,
          chains.replayPlansTo(ordered),
          chains.traces(),
          chains.lastObject());
    }
  }
}
