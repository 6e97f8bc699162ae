package dev.skald.core.archive;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Links the archive's segments to a backup, which is their <b>base</b>, and so tells which seconds
 * can be restored from it, and how. Objects may be missing, repeated or in any order.
 */
public final class Chains {
  private record Start(int shard, Mark mark) {}

  /** How far one shard has been followed, and by which steps after those that are settled. */
  private record Walk(
      int shard, int end, int base, Mark mark, Trace settled, List<ReplayPlan.Step> steps) {}

  /** What is remembered of settled steps: their objects' sources, and the last one's program. */
  public record Trace(BitSet sources, Optional<Shipment.Program> program) {
    private Trace with(List<ReplayPlan.Step> later) {
      if (later.isEmpty()) {
        return this;
      }
      BitSet all = (BitSet) sources.clone();
      later.forEach(step -> step.objects().forEach(name -> all.set(Shipment.sourceOf(name))));
      return new Trace(all, Optional.of(later.getLast().program()));
    }
  }

  /** A shard whose chain stops at that cut. */
  public record End(int shard, long cut) {}

  private final List<ShardCut> base;
  private final Map<Start, ReplayPlan.Step> steps = new HashMap<>();
  private long furthest;
  private String lastObject = "";

  // Where every walk begins: at the base, or at the cut that has been settled.
  private List<Walk> settled = new ArrayList<>();
  private long start;

  /** The backup must have a {@link #cutOf cut}. */
  public Chains(List<ShardCut> base) {
    this.base = base;
    start = cutOf(base).orElseThrow();
    Trace none = new Trace(new BitSet(), Optional.empty());
    for (int i = 0; i < base.size(); i++) {
      ShardCut shard = base.get(i);
      settled.add(
          new Walk(shard.shard(), shard.end(), i, requireNonNull(shard.mark()), none, List.of()));
    }
  }

  /** The cut that a backup shows, or nothing if it is of a format that has no archive. */
  public static OptionalLong cutOf(List<ShardCut> backup) {
    return backup.stream().allMatch(shard -> shard.mark() != null)
        ? backup.stream().mapToLong(shard -> requireNonNull(shard.mark()).cut()).min()
        : OptionalLong.empty();
  }

  public void add(String object, Shipment shipment) {
    shipment.links().forEach(link -> add(object, shipment.program(), link));
  }

  public void add(String object, Shipment.Program program, Segment.Link link) {
    furthest = Math.max(furthest, link.to().cut());
    lastObject = object.compareTo(lastObject) > 0 ? object : lastObject;
    Start from = new Start(link.shard(), link.from());
    ReplayPlan.Step known = steps.get(from);
    // Two ways on from one state mean that disks were put back. The first way is the one that the
    // other shards' segments of that time agree with.
    if (known == null || link.to().time() < known.link().to().time()) {
      known = new ReplayPlan.Step(link, program, new ArrayList<>(1));
      steps.put(from, known);
    }
    if (known.link().equals(link)) {
      known.objects().add(object);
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
    return Math.max(start, Cuts.secondOf(firstEnd().cut()));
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
    return Math.max(second, start);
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
    return replayPlans;
  }

  /**
   * Forgets the steps up to that cut, which every shard must have, so that a long archive takes
   * little memory. No earlier second can then be planned, and plans have only the later steps.
   */
  public void settle(long cut) {
    settled =
        walk(cut).stream()
            .map(
                to ->
                    new Walk(
                        to.shard, to.end, to.base, to.mark, to.settled.with(to.steps), List.of()))
            .toList();
    start = cut;
    steps.keySet().removeIf(step -> step.mark.cut() < cut);
  }

  /** The base's cut, or the one that has been settled. */
  public long start() {
    return start;
  }

  /** How many steps it holds. */
  public int size() {
    return steps.size();
  }

  /** For each shard of the settled cut, in hash order. */
  public List<Trace> traces() {
    return settled.stream().map(Walk::settled).toList();
  }

  /** The greatest name of an object that had a step. */
  public String lastObject() {
    return lastObject;
  }

  /** The steps from the base to one plan's mark. Other shards' need not be here. */
  public final class Way {
    private final ReplayPlan target;
    private final Start end;
    private final List<ReplayPlan.Step> taken = new ArrayList<>();
    private Start at;

    private Way(ReplayPlan target) {
      this.target = target;
      ShardCut from = base.get(target.base());
      at = new Start(from.shard(), requireNonNull(from.mark()));
      end = new Start(target.cut().shard(), requireNonNull(target.cut().mark()));
    }

    /** Goes on by the steps that are here now. Gives the cut where it stops, unless it is whole. */
    public OptionalLong follow() {
      while (!at.equals(end)) {
        ReplayPlan.Step step = steps.get(at);
        if (step == null) {
          return OptionalLong.of(at.mark.cut());
        }
        int upper = step.link().upper();
        if (upper != 0 && upper <= end.shard) {
          at = new Start(upper, at.mark);
        } else {
          taken.add(step);
          at = new Start(at.shard, step.link().to());
        }
      }
      return OptionalLong.empty();
    }

    /** The plan with its steps, if they are all here. */
    public Optional<ReplayPlan> whole() {
      return follow().isPresent()
          ? Optional.empty()
          : Optional.of(new ReplayPlan(target.cut(), target.base(), taken));
    }
  }

  public Way wayTo(ReplayPlan target) {
    return new Way(target);
  }

  /** Follows each shard, and each half that splits off, to that cut or as far as it goes. */
  private List<Walk> walk(long cut) {
    Queue<Walk> begun = new ArrayDeque<>(settled);
    List<Walk> ended = new ArrayList<>();
    for (Walk walk; (walk = begun.poll()) != null; ) {
      List<ReplayPlan.Step> taken = new ArrayList<>(walk.steps);
      Mark mark = walk.mark;
      int end = walk.end;
      for (ReplayPlan.Step step;
          mark.cut() < cut && (step = steps.get(new Start(walk.shard, mark))) != null; ) {
        int upper = step.link().upper();
        if (upper != 0) {
          Trace withSplit = walk.settled.with(List.of(step)); // Only that step tells of this half.
          begun.add(new Walk(upper, end, walk.base, mark, withSplit, List.copyOf(taken)));
          end = upper;
        }
        taken.add(step);
        mark = step.link().to();
      }
      ended.add(new Walk(walk.shard, end, walk.base, mark, walk.settled, taken));
    }
    ended.sort(Comparator.comparingInt(Walk::shard));
    return ended;
  }
}
