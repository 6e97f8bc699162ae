package dev.skald.core.cluster;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a cluster's possible pasts some data belongs to. Giving up a node may undo commits, so
 * it begins a new history, which is named by its parent and that node. A restore needs no name
 * here, since it makes another cluster, with other certificates.
 *
 * @param givenUp the nodes that operators have assumed lost, in order. One may appear again.
 */
public record History(List<Integer> givenUp) {
  /** The history that a cluster is founded or restored with. */
  public static final History FIRST = new History(List.of());

  public History {
    givenUp = List.copyOf(givenUp);
  }

  public static History read(Input in) {
    return new History(in.list(Input::varint));
  }

  public Output writeTo(Output out) {
    out.varint(givenUp.size());
    givenUp.forEach(out::varint);
    return out;
  }

  /** The child that begins when {@code node} is given up. */
  public History without(int node) {
    return new History(Stream.concat(givenUp.stream(), Stream.of(node)).toList());
  }

  /** How many ancestors it has. */
  public int depth() {
    return givenUp.size();
  }

  /** Whether it is {@code other}, or descends from it. */
  public boolean continues(History other) {
    return depth() >= other.depth() && givenUp.subList(0, other.depth()).equals(other.givenUp);
  }

  /** The nodes that were given up after the ancestor of that depth. */
  public List<Integer> givenUpAfter(int depth) {
    return givenUp.subList(Math.min(depth, depth()), depth());
  }

  /** Stands for it in frames. It is 0 for the first, and for no other. */
  public long id() {
    long id = 0;
    for (int node : givenUp) {
      id = Bytes.mix(id + node + 1) | 1;
    }
    return id;
  }

  /** For operators, such as "0" or "2 (gave up n3, then n1)". */
  @Override
  public String toString() {
    return givenUp.isEmpty()
        ? "0"
        : givenUp.stream()
            .map(node -> "n" + (node + 1))
            .collect(Collectors.joining(", then ", depth() + " (gave up ", ")"));
  }
}
