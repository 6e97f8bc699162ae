package dev.skald.simulation;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import dev.skald.simulation.check.Violation;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * For {@code bin/fuzz}: takes bytes as an edit to one frame in a working cluster. An edit may make
 * a well-formed lie, which no promise covers, so a node may halt on one of its own checks. It may
 * not halt on what it can't read, hang, run out of memory or throw anything else.
 */
public final class FrameFuzz {
  private static final int CHOICE_BYTES = 4;
  private static final int HEADER_BYTES = 5;
  private static final Layout LAYOUT =
      new Layout(3, 1, 2, new Settings(Duration.ofHours(1), 4 << 10, 8));

  private FrameFuzz() {}

  /** The bytes say which kind of frame, which of those, where, how much goes, and what comes. */
  public static void fuzzerTestOneInput(byte[] bytes) {
    if (bytes.length < CHOICE_BYTES) {
      return;
    }
    ByteBuffer edit = ByteBuffer.wrap(bytes);
    Frames.Kind kind = Frames.Kind.values()[(edit.get() & 0xFF) % Frames.Kind.values().length];
    int[] skip = {(edit.get() & 0xFF) % (kind == Frames.Kind.REPLICATION ? 256 : 12)};
    World world = World.start(LAYOUT, 1, 0, null);
    Network network = world.cluster().network();
    network.trap(
        frame -> {
          boolean chosen = frame.kind() == kind && skip[0]-- == 0;
          if (chosen) {
            byte[] edited = edited(frame.bytes(), edit);
            network.deliver(new Network.Frame(frame.from(), frame.to(), kind, edited));
          }
          return chosen;
        });
    try {
      shop(world);
    } catch (BadJsonException | IllegalStateException | Violation halted) {
      // A check has caught the lie: the node's own, Raft's or the simulated provider's.
    }
  }

  private static byte[] edited(byte[] frame, ByteBuffer edit) {
    int at = (edit.get() & 0xFF) % (frame.length + 1);
    int rest = Math.min(frame.length, at + (edit.get() & 0xFF));
    byte[] inserted = new byte[edit.remaining()];
    edit.get(inserted);
    Output out = new Output(64).raw(frame, 0, at).raw(inserted);
    byte[] edited = out.raw(frame, rest, frame.length - rest).toBytes();
    // The transport drops the link if a frame is shorter, or of no kind.
    edited = Arrays.copyOf(edited, Math.max(HEADER_BYTES, edited.length));
    edited[0] = (byte) Math.floorMod(edited[0], Frames.Kind.values().length);
    return edited;
  }

  private static void shop(World world) {
    Cluster cluster = world.cluster();
    List<Request> supplies =
        List.of(
            world.client().call("stock", "s", new Stock.Restock(5)),
            world.client().call("wallet", "c", new Wallet.Deposit(500)));
    cluster.node(0).submit(supplies, answers -> {});
    for (int node = 0; node < 3; node++) {
      world.time().runFor(50);
      Checkout cart =
          new Checkout(
              "c",
              List.of(new Checkout.Line("s", 1)),
              100,
              900,
              "ok",
              new Checkout.Address(node == 0 ? "ZZ" : "GB"),
              null);
      Request start = Request.start("checkout", "o" + node, Json.write(cart), 1000);
      cluster.node(node).submit(List.of(start), answers -> {});
    }
    world.time().runFor(1500);
  }
}
