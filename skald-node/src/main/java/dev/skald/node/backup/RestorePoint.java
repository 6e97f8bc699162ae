package dev.skald.node.backup;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.backup.Cuts;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A moment to restore: a backup, and the way from it through the archive.
 *
 * @param replayPlans none for the backup as it is
 * @param builds the hashes of the code that the shards' leaders ran at that moment
 */
public record RestorePoint(
    String backup, Contents base, long time, List<ReplayPlan> replayPlans, Set<String> builds) {

  /** An archive that ends less raggedly than this is just one whose cluster has stopped. */
  private static final long RAGGED_MILLIS = 3000;

  /** The backup as it is. */
  public static RestorePoint of(String backup, Contents base) {
    return new RestorePoint(backup, base, base.time(), List.of(), Set.of());
  }

  /** The latest second that every shard has after that backup. */
  public static RestorePoint latest(
      BackupBucket bucket, String backup, boolean anyOrder, Consumer<String> warn)
      throws IOException {
    Contents base = bucket.read(backup);
    if (Chains.cutOf(base.cuts()).isEmpty()) {
      return of(backup, base);
    }
    Survey survey = new Survey(bucket, backup, base, Long.MAX_VALUE, warn);
    long latest = survey.chains.latest();
    if (survey.chains.furthest() > latest + RAGGED_MILLIS) {
      warn.accept(
          "the archive goes on to %s for some shards, but %s. What came after is lost."
              .formatted(Instant.ofEpochMilli(survey.chains.furthest()), survey.end()));
    }
    return survey.pointAt(anyOrder ? latest : survey.inOrderUpTo(latest, warn));
  }

  /** That time's second, from the latest of these backups that it does not precede. */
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
    Survey survey = new Survey(bucket, base.getValue(), bucket.read(base.getValue()), cut, warn);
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
    return survey.pointAt(anyOrder ? cut : survey.inOrderUpTo(cut, warn));
  }

  private static ConfigException refusal(Instant time, String others) {
    return new ConfigException(time + " can't be restored. " + others);
  }

  /** What an operator is told has been restored. */
  public String describe() {
    String name = "backup " + backup;
    return replayPlans.isEmpty()
        ? name
        : name + " and its archive up to " + Instant.ofEpochMilli(time);
  }

  /**
   * The base, with the code and settings of a backup that has the build which ran at this moment.
   * Empty if none has, or if a deploy was under way.
   */
  public Optional<Contents> withItsCode(BackupStore store) throws IOException {
    if (builds.isEmpty() || ranOnly(base)) {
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
    return builds.stream().allMatch(build -> build.equals(other.build()));
  }

  /** The archive's heads, from one backup up to a cut. */
  private static final class Survey {
    private final String backup;
    private final Contents base;
    private final long start;
    private final Chains chains;
    private final Map<String, Long> builds = new HashMap<>();

    Survey(BackupBucket bucket, String backup, Contents base, long upTo, Consumer<String> warn)
        throws IOException {
      this.backup = backup;
      this.base = base;
      start = Chains.cutOf(base.cuts()).orElseThrow();
      chains = new Chains(base.cuts());
      bucket
          .archive()
          .forEachBetween(
              start,
              upTo,
              (name, shipment) -> {
                chains.add(name, shipment);
                builds.put(name, shipment.build());
              },
              warn);
    }

    String end() {
      Chains.End end = chains.firstEnd();
      return "shard %d has no entries after %s"
          .formatted(end.shard(), Instant.ofEpochMilli(end.cut()));
    }

    long inOrderUpTo(long cut, Consumer<String> warn) {
      long ordered = chains.inOrderUpTo(cut);
      if (ordered < cut) {
        warn.accept(
            ("the restore stops at %s. A wrong clock or a suspended machine may have put a client's"
                    + " writes out of order in each later second up to %s. --any-order accepts that.")
                .formatted(Instant.ofEpochMilli(ordered), Instant.ofEpochMilli(cut)));
      }
      return ordered;
    }

    RestorePoint pointAt(long cut) {
      if (cut == start) {
        return of(backup, base);
      }
      List<ReplayPlan> replayPlans = chains.replayPlansTo(cut);
      Set<String> running =
          replayPlans.stream()
              .filter(replayPlan -> !replayPlan.steps().isEmpty())
              .map(
                  replayPlan ->
                      builds.getOrDefault(replayPlan.steps().getLast().objects().getFirst(), 0L))
              .map(Long::toHexString)
              .collect(Collectors.toSet());
      return new RestorePoint(backup, base, cut, replayPlans, running);
    }
  }
}
