package dev.skald.core.relay;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.Atlas;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.NodeSpec;
import dev.skald.core.wire.Input;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * One loop's part in carrying frames across the {@link Grid}. Each neighbour is written to by one
 * loop, which gathers the whole node's frames for it. A small cluster skips all that, and uses a
 * courier only to go around a failed link. Frames may still be lost, but no request is sent twice.
 */
public final class Courier {
  /** What a courier needs from its node. */
  public interface Owner {
    Grid grid();

    /** The loop that takes a frame which has arrived. */
    int loopFor(byte[] frame);

    /** Takes a frame that is for this loop. */
    void deliver(int origin, byte[] frame);

    /** What was lately sent to these nodes, or by them, is probably lost along with a relay. */
    void cutOff(IntPredicate nodes);
  }

  /** The wait after each write, which caps a loop's writes however many neighbours it has. */
  private static final long NANOS_A_WRITE = 600_000;

  /** One is the rule. The rest are for going around failures. */
  private static final int MOST_RELAYS = 3;

  /** A detour may be cut further on, where the sender can't see, so it changes this often. */
  private static final long DETOUR_MILLIS = 2000;

  private final Loop loop;
  private final int index;
  private final int self;
  private final Atlas atlas;
  private final Owner owner;
  private final Bundle[] forLoops;
  private final Map<Integer, Hop> hops = new LinkedHashMap<>();
  private final List<Hop> waiting = new ArrayList<>();
  private long nextWriteNanos;
  private boolean alarmSet;
  private boolean stopping;

  /** {@code loop} is number {@code index} of the {@code loops} on node {@code self}. */
  public Courier(Loop loop, int index, int loops, int self, Atlas atlas, Owner owner) {
    this.loop = loop;
    this.index = index;
    this.self = self;
    this.atlas = atlas;
    this.owner = owner;
    forLoops = Stream.generate(Bundle::new).limit(loops).toArray(Bundle[]::new);
    nextWriteNanos = loop.nanos();
  }

  /** As {@link Loop#send}, though the frame may wait for a {@link #flush}. */
  public void send(int node, byte[] frame) {
    if (node == self
        || !carries(Frames.kind(new Input(frame)))
        || frame.length > Bundle.MAX_ENTRY_BYTES) {
      loop.send(node, frame);
    } else if (owner.grid().small() && !hop(node).down()) {
      loop.send(node, frame);
      ping(hop(node));
    } else {
      pass(new Bundle.Entry(self, node, MOST_RELAYS, frame));
    }
  }

  /** Reports are relayed only where that spares the directory a connection to every node. */
  private boolean carries(Frames.Kind kind) {
    return kind.relayed() && !(kind.forDirectory() && owner.grid().singleRow());
  }

  /** Takes the rest of a bundle that {@code node} addressed to loop {@code target}. */
  public void receiveBundle(int node, int target, Input frame) {
    if (frame.bool()) {
      pong(node, target);
    }
    while (frame.remaining() > 0) {
      Bundle.Entry entry = Bundle.Entry.read(frame);
      if (entry.destination() == self) {
        arrive(entry);
      } else if (node == self) {
        // Another loop has chosen this one, and the grid may have changed since.
        forward(entry);
      } else {
        pass(entry);
      }
    }
  }

  public void receivePong(int node, Input frame) {
    hop(node).ponged(frame.bool());
  }

  private void pong(int node, int target) {
    loop.send(node, Frames.start(Frames.Kind.PONG, target, 1).bool(stopping).toBytes());
  }

  private void arrive(Bundle.Entry entry) {
    int taker = owner.loopFor(entry.frame());
    if (taker == index) {
      owner.deliver(entry.origin(), entry.frame());
    } else {
      handOver(taker, entry);
    }
  }

  private void pass(Bundle.Entry entry) {
    Grid grid = owner.grid();
    int writer =
        grid.small() ? index : grid.loopFor(grid.hopTo(entry.destination()), forLoops.length);
    if (writer == index) {
      forward(entry);
    } else {
      handOver(writer, entry);
    }
  }

  private void handOver(int other, Bundle.Entry entry) {
    forLoops[other].add(entry);
    if (forLoops[other].isFull()) {
      loop.send(self, forLoops[other].take(other, false));
    }
  }

  private void forward(Bundle.Entry entry) {
    Hop hop = hop(entry.relays() == 0 ? entry.destination() : nextNode(entry));
    if (hop.bundle.isEmpty()) {
      waiting.add(hop);
    }
    hop.bundle.add(hop.node == entry.destination() ? entry : entry.relayed());
    if (hop.bundle.isFull()) {
      waiting.remove(hop);
      write(hop);
    }
  }

  private int nextNode(Bundle.Entry entry) {
    Grid grid = owner.grid();
    int destination = entry.destination();
    Hop usual = hop(grid.hopTo(destination));
    if (usual.takes(destination)) {
      return usual.node;
    }
    long now = loop.millis();
    List<Integer> neighbours = grid.neighbours();
    int longWay = -1;
    for (int i = 0; i < neighbours.size(); i++) {
      int node = neighbours.get(Math.floorMod(now / DETOUR_MILLIS + i, neighbours.size()));
      Hop hop = hops.get(node);
      if (node != entry.origin() && (hop == null || hop.takes(destination))) {
        if (grid.reaches(node, destination)) {
          return node;
        }
        longWay = node;
      }
    }
    if (longWay >= 0) {
      return longWay;
    }
    // If all are silent, this node is more likely the slow one, and dialing everyone won't help.
    return usual.silenceMillis() > DETOUR_MILLIS ? destination : usual.node;
  }

  private Hop hop(int node) {
    Hop hop = hops.get(node);
    if (hop == null) {
      hop = new Hop(node, loop.millis(), () -> owner.grid().pingMillis());
      hops.put(node, hop);
    }
    return hop;
  }

  /** Ends a round of the loop. After a quiet spell, nothing has to wait. */
  public void flush() {
    for (int other = 0; other < forLoops.length; other++) {
      if (!forLoops[other].isEmpty()) {
        loop.send(self, forLoops[other].take(other, false));
      }
    }
    if (waiting.isEmpty()) {
      return;
    }
    long now = loop.nanos();
    if (now - nextWriteNanos >= 0) {
      nextWriteNanos = now + waiting.size() * NANOS_A_WRITE;
      waiting.forEach(this::write);
      waiting.clear();
    } else if (!alarmSet) {
      alarmSet = true;
      loop.schedule(Math.ceilDiv(nextWriteNanos - now, 1_000_000), () -> alarmSet = false);
    }
  }

  private void write(Hop hop) {
    loop.send(hop.node, hop.write(index, loop.millis()));
  }

  private void ping(Hop hop) {
    if (hop.pingDue(loop.millis()) && hop.bundle.isEmpty()) {
      write(hop);
    }
  }

  public void tick() {
    hops.values().removeIf(hop -> hop.inDoubt() && gone(hop.node));
    for (Hop hop : List.copyOf(hops.values())) {
      if (hop.tick()) {
        fail(hop);
      }
      if (hop.inDoubt()) {
        ping(hop);
      }
    }
  }

  private boolean gone(int node) {
    NodeSpec spec = atlas.node(node);
    return spec == null || spec.state() == NodeSpec.State.REMOVED;
  }

  /** A connection to {@code node} broke or was refused. */
  public void suspect(int node) {
    Hop hop = hops.get(node);
    if (hop != null && !hop.down()) {
      fail(hop);
    }
  }

  private void fail(Hop hop) {
    for (byte[] lost : hop.fail()) {
      Bundle.entriesOf(lost).stream()
          .filter(entry -> Frames.mayRepeat(entry.frame()))
          .forEach(this::forward);
    }
    Grid grid = owner.grid();
    if (!grid.small()) {
      owner.cutOff(node -> node != hop.node && grid.hopTo(node) == hop.node);
    }
  }

  /** Asks the neighbours to relay through others, since this node is about to stop. */
  public void retire() {
    stopping = true;
    Grid grid = owner.grid();
    for (int node : grid.neighbours()) {
      if (!grid.small() && grid.loopFor(node, forLoops.length) == index) {
        pong(node, index);
      }
    }
  }
}
