package dev.skald.core.cluster;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * A range of hashes, and where its replicas are. Only the shard's own log changes these, so of two
 * accounts of one shard the one with the higher epoch is the later, whoever gives it.
 *
 * @param id the first hash of the range. The lower half of a split keeps it.
 * @param end the first hash after the range
 * @param nodes the replicas' nodes, the preferred leader first
 * @param slot picks the loop, modulo a node's number of loops. In a node's map it never changes,
 *     and only that map's counts.
 * @param epoch grows with every change, from 0. Both halves of a split go on from the whole's.
 * @param generation grows whenever the set of nodes changes, and names the Raft group
 * @param cut the stamp on the news of its bounds: the cut before the split that made them
 */
public record ShardSpec(
    int id, int end, List<Integer> nodes, int slot, int epoch, int generation, long cut) {
  /** The epoch of a shard that is only known to exist, because the one below it has shrunk. */
  public static final int GUESS = -1;

  public ShardSpec {
    nodes = List.copyOf(nodes);
  }

  /** A shard whose bounds are older than any cut. */
  public ShardSpec(int id, int end, List<Integer> nodes, int slot, int epoch, int generation) {
    this(id, end, nodes, slot, epoch, generation, 0);
  }

  /** A shard as its cluster is founded. */
  public ShardSpec(int id, int end, List<Integer> nodes, int slot) {
    this(id, end, nodes, slot, 0, 0);
  }

  public static ShardSpec read(Input in) {
    int id = in.i32();
    int end = in.i32();
    List<Integer> nodes = in.list(Input::varint);
    if (id < 0 || id >= end || end > Topology.HASHES || nodes.isEmpty()) {
      throw new MalformedException("a shard has no range or no replica");
    }
    long cut = in.fields().number(Field.SPLIT_CUT);
    return new ShardSpec(id, end, nodes, in.varint(), in.varint() + GUESS, in.varint(), cut);
  }

  public void writeTo(Output out) {
    out.i32(id).i32(end).varints(nodes);
    out.fields(Fields.NONE.with(Field.SPLIT_CUT, cut));
    out.varint(slot).varint((long) epoch - GUESS).varint(generation);
  }

  /** How many of so many members an election or a commit needs. */
  public static int quorumOf(int members) {
    return members / 2 + 1;
  }

  public int quorum() {
    return quorumOf(nodes.size());
  }

  /** How many of its members it can do without. */
  public int spareMembers() {
    return nodes.size() - quorum();
  }

  /** The fraction of all hashes that it holds. */
  public double share() {
    return (double) (end - id) / Topology.HASHES;
  }

  /** Whether {@code node} is known to hold a replica. */
  public boolean isOn(int node) {
    return epoch != GUESS && nodes.contains(node);
  }

  /** The next epoch, on these nodes. Merely reordering them keeps the generation. */
  public ShardSpec movedTo(List<Integer> next) {
    boolean reordered = next.size() == nodes.size() && nodes.containsAll(next);
    return new ShardSpec(
        id, end, next, slot, epoch + 1, reordered ? generation : generation + 1, cut);
  }

  /** Whether {@code hash} is in the range. */
  public boolean holds(int hash) {
    return hash >= id && hash < end;
  }

  /** What is left of it after a split. */
  public ShardSpec lowerHalf() {
    return new ShardSpec(id, middle(), nodes, slot, epoch + 1, generation, cut);
  }

  /** The new shard of a split. It has the same replicas, each on the next loop. */
  public ShardSpec upperHalf() {
    return new ShardSpec(middle(), end, nodes, slot + 1, epoch + 1, generation, cut);
  }

  private int middle() {
    return id + (end - id) / 2;
  }

  ShardSpec inSlot(int newSlot) {
    return new ShardSpec(id, end, nodes, newSlot, epoch, generation, cut);
  }

  public ShardSpec endingAt(int newEnd) {
    return new ShardSpec(id, newEnd, nodes, slot, epoch, generation, cut);
  }

  /** The same, with a stamp that is no earlier than that cut. */
  public ShardSpec after(long aCut) {
    return new ShardSpec(id, end, nodes, slot, epoch, generation, Math.max(cut, aCut));
  }
}
