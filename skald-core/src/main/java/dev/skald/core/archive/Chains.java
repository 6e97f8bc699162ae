package dev.skald.core.archive;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Links the archive's segments to a backup, which is their <b>base</b>, and so tells which seconds
 * can be restored from it, and how. Objects may be missing, repeated or in any order.
 */
public final class Chains {
  private record Start(int shard, Mark mark) {}

  /** How far one shard has been followed. */
  private record Walk(int shard, int end, int base, Mark mark, List<ReplayPlan.Step> steps) {}

  /** A shard whose chain stops at that cut. */
  public record End(int shard, long cut) {}

  private final List<ShardCut> base;
  private final Map<Start, ReplayPlan.Step> steps = new HashMap<>();
  private long furthest;

  /** The backup must have a {@link #cutOf cut}. */
  public Chains(List<ShardCut> base) {
    this.base = base;
  }

  /** The cut that a backup shows, or nothing if it is of a format that has no archive. */
  public static OptionalLong cutOf(List<ShardCut> backup) {
    return backup.stream().allMatch(shard -> shard.mark() != null)
        ? backup.stream().mapToLong(shard -> requireNonNull(shard.mark()).cut()).min()
        : OptionalLong.empty();
  }

  public void add(String object, Shipment shipment) {
    for (Segment.Link link : shipment.links()) {
      furthest = Math.max(furthest, link.to().cut());
      Start start = new Start(link.shard(), link.from());
      ReplayPlan.Step known = steps.get(start);
      // Two ways on from one state mean that disks were put back. The first way is the one that the
      // other shards' segments of that time agree with.
      if (known == null || link.to().time() < known.link().to().time()) {
        known = new ReplayPlan.Step(link, new ArrayList<>(1));
        steps.put(start, known);
      }
      if (known.link().equals(link)) {
        known.objects().add(object);
      }
    }
  }

  /** The latest cut that any shard has in the objects so far, whether or not its chain is whole. */
  public long furthest() {
    return furthest;
  }

  /** The shard whose chain stops first. */
  public End firstEnd() {
    return walk(Long.MAX_VALUE).stream()
        .map(walk -> new End(walk.shard, walk.mark.cut()))
        .min(Comparator.comparingLong(End::cut))
        .orElseThrow();
  }

  /** The latest second that every shard has, or the base's own cut if that is later. */
  public long latest() {
    return Math.max(cutOf(base).orElseThrow(), Cuts.secondOf(firstEnd().cut()));
  }

  /** The latest second up to that cut that no shard has in doubt, or else the base's own cut. */
  public long inOrderUpTo(long cut) {
    List<Segment.Link> doubted =
        walk(cut).stream()
            .flatMap(walk -> walk.steps.stream())
            .map(ReplayPlan.Step::link)
            .filter(Segment.Link::inDoubt)
            .sorted(Comparator.comparingLong(link -> -link.to().cut()))
            .toList();
    long second = cut;
    for (Segment.Link link : doubted) {
      if (link.from().cut() < second && second <= link.to().cut()) {
        second = Cuts.secondOf(link.from().cut());
      }
    }
    return Math.max(second, cutOf(base).orElseThrow());
  }

  /** Gives each shard of that second in hash order. It must be from the base's to the latest. */
  public List<ReplayPlan> replayPlansTo(long cut) {
    List<ReplayPlan> replayPlans = new ArrayList<>();
    for (Walk walk : walk(cut)) {
      if (walk.mark.cut() < cut) {
        throw new IllegalArgumentException("The archive does not reach " + cut);
      }
      ShardCut from = base.get(walk.base);
      long time = Math.min(cut, walk.mark.time());
      ShardCut to =
          new ShardCut(
              from.number(), walk.shard, walk.end, from.node(), time, List.of(), walk.mark);
      replayPlans.add(new ReplayPlan(to, walk.base, walk.steps));
    }
    replayPlans.sort(Comparator.comparingInt(replayPlan -> replayPlan.cut().shard()));
    return replayPlans;
  }

  /** Follows each shard, and each half that splits off, to that cut or as far as it goes. */
  private List<Walk> walk(long cut) {
    Queue<Walk> begun = new ArrayDeque<>();
    for (int i = 0; i < base.size(); i++) {
      ShardCut shard = base.get(i);
      begun.add(new Walk(shard.shard(), shard.end(), i, requireNonNull(shard.mark()), List.of()));
    }
    List<Walk> ended = new ArrayList<>();
    for (Walk walk; (walk = begun.poll()) != null; ) {
      List<ReplayPlan.Step> taken = new ArrayList<>(walk.steps);
      Mark mark = walk.mark;
      int end = walk.end;
      for (ReplayPlan.Step step;
          mark.cut() < cut && (step = steps.get(new Start(walk.shard, mark))) != null; ) {
        int upper = step.link().upper();
        if (upper != 0) {
          begun.add(new Walk(upper, end, walk.base, mark, List.copyOf(taken)));
          end = upper;
        }
        taken.add(step);
        mark = step.link().to();
      }
      ended.add(new Walk(walk.shard, end, walk.base, mark, taken));
    }
    return ended;
  }
}
