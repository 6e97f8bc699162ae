package dev.skald.core.cluster;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a cluster's possible pasts some data belongs to. Giving up a node may undo commits, so
 * it begins a new history, which is named by its parent and that node. A restore needs no name
 * here, since it makes another cluster, with other certificates.
 *
 * <p>The undone commits may be on the lost node's disk, or on one that another node lacked at the
 * time. So it takes two steps. The first gives the node up, and the other nodes save it. The second
 * lists those witnesses, whose disks from before the first are thereby known to be the wrong ones.
 */
public record History(List<Step> steps) {
  /** The history that a cluster is founded or restored with. */
  public static final History FIRST = new History(List.of());

  /** {@code witnesses} are the nodes that had saved the step before, or none in a first step. */
  public record Step(int lost, List<Integer> witnesses) {
    public Step {
      witnesses = List.copyOf(witnesses);
    }
  }

  public History {
    steps = List.copyOf(steps);
  }

  public static History read(Input in) {
    return new History(in.list(step -> new Step(step.varint(), step.list(Input::varint))));
  }

  public Output writeTo(Output out) {
    out.varint(steps.size());
    for (Step step : steps) {
      out.varint(step.lost).varints(step.witnesses);
    }
    return out;
  }

  /** The child in which {@code node} is given up. */
  public History without(int node) {
    return then(new Step(node, List.of()));
  }

  /** The child of that child, once {@code nodes} have saved it. */
  public History witnessedBy(List<Integer> nodes) {
    return then(new Step(steps.getLast().lost, nodes));
  }

  private History then(Step step) {
    return new History(Stream.concat(steps.stream(), Stream.of(step)).toList());
  }

  /** How many ancestors it has. */
  public int depth() {
    return steps.size();
  }

  /** Whether it is {@code other}, or descends from it. */
  public boolean continues(History other) {
    return depth() >= other.depth() && steps.subList(0, other.depth()).equals(other.steps);
  }

  /** Whether a node's disk, which is of {@code ancestor}, may hold commits that were undone. */
  public boolean disowns(int node, History ancestor) {
    for (int i = ancestor.depth(); i < depth(); i++) {
      Step step = steps.get(i);
      if (step.lost == node || (i > ancestor.depth() && step.witnesses.contains(node))) {
        return true;
      }
    }
    return false;
  }

  /** Stands for it in frames. It is 0 for the first, and odd for any other. */
  public long id() {
    Output name = writeTo(new Output(64));
    return steps.isEmpty() ? 0 : Bytes.hash(name.array(), 0, name.size()) | 1;
  }

  /** For operators, such as "first" or "5f3a09c1 (gave up n3, then n1)". */
  @Override
  public String toString() {
    return steps.isEmpty()
        ? "first"
        : steps.stream()
            .filter(step -> step.witnesses.isEmpty())
            .map(step -> "n" + (step.lost + 1))
            .collect(Collectors.joining(", then ", "%08x (gave up ".formatted(id() >>> 32), ")"));
  }
}
