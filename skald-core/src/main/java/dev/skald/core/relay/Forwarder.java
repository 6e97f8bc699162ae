package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * One loop's part of the {@link RouterTier}. It takes bundles apart, and passes each entry to its
 * next hop. One loop writes to each neighbour, and the others send it their entries as bundles too,
 * which the transport bounds as it does any frame for a loop.
 */
final class Forwarder {
  private final Loop loop;
  private final int index;
  private final int self;
  private final RouterTier tier;
  private final Bundler bundler;

  /** This round's entries for other loops, by loop. */
  private final @Nullable Output[] forLoops;

  /** Whether the bundle in hand has had a frame for this node. */
  private boolean fed;

  Forwarder(Loop loop, int index, int loops, int self, RouterTier tier) {
    this.loop = loop;
    this.index = index;
    this.self = self;
    this.tier = tier;
    bundler = new Bundler(loop, tier::beatOf);
    forLoops = new Output[loops];
    if (index == 0) {
      tier.sendBeaconsBy(this::sendBeacon);
    }
  }

  void send(int node, byte[] frame, WriteBatcher.Priority priority) {
    int flags =
        switch (priority) {
          case PATIENT -> Entry.PATIENT;
          case IN_TURN -> 0;
          case URGENT -> Entry.URGENT;
        };
    route(Entry.of(self, node, flags, frame));
  }

  private void sendBeacon(int node, Beacon beacon) {
    int patience = beacon instanceof Beacon.Ask && !tier.forwarding() ? Entry.PATIENT : 0;
    route(Entry.of(self, node, Entry.BEACON | Entry.LAST_HOP | patience, beacon.toBytes()));
  }

  /** Takes the rest of a bundle. */
  void receive(Input bundle) {
    fed = false;
    while (bundle.remaining() > 0) {
      route(Entry.read(bundle));
    }
    if (fed && !tier.forwarding()) {
      tier.beat().bundled(loop.nanos());
    }
  }

  private void route(Entry entry) {
    if (entry.destination() != self) {
      passOn(entry);
    } else if (!entry.has(Entry.BEACON)) {
      fed = true;
      loop.deliver(entry.origin(), entry.body());
    } else if (index == 0) {
      tier.receive(entry.origin(), Beacon.read(new Input(entry.body())), loop.nanos());
    } else {
      handTo(0, entry);
    }
  }

  private void passOn(Entry entry) {
    Routes routes = tier.routes();
    int next =
        entry.has(Entry.LAST_HOP) ? entry.destination() : routes.nextHop(entry.destination());
    int lane = routes.routers().laneBetween(self, next);
    int writer = Math.floorMod(lane, forLoops.length);
    if (writer == index) {
      bundler.add(
          next, lane, entry, tier.forwarding() || entry.origin() != self ? Entry.LAST_HOP : 0);
    } else {
      handTo(writer, entry);
    }
  }

  private void handTo(int other, Entry entry) {
    Output bundle = forLoops[other];
    if (bundle != null && bundle.size() + entry.length() > WriteBatcher.FULL_BYTES) {
      loop.send(self, bundle.finish());
      bundle = null;
    }
    if (bundle == null) {
      bundle = Frames.start(Frames.Kind.BUNDLE, other, entry.length() + 512);
    }
    entry.writeTo(bundle, 0);
    forLoops[other] = bundle;
  }

  /** Ends a round of the loop. */
  void flush() {
    for (int other = 0; other < forLoops.length; other++) {
      Output bundle = forLoops[other];
      if (bundle != null) {
        forLoops[other] = null;
        loop.send(self, bundle.finish());
      }
    }
    bundler.flush(tier.delayNanos());
  }
}
