package dev.skald.simulation;

import dev.skald.core.frame.Frames;
import dev.skald.testkit.cluster.Network;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/** Counts what nodes send each other, from when it is made until {@link #stop}. */
final class Traffic {
  private final Network network;
  private final int hosts;
  private final long[] framesByKind = new long[Frames.Kind.values().length];
  private final BitSet[] peers;
  private long writes;
  private long bytes;

  Traffic(Network network, Site site) {
    this.network = network;
    hosts = site.hosts();
    peers = Stream.generate(BitSet::new).limit(hosts + site.routers()).toArray(BitSet[]::new);
    writes = -network.writes();
    network.watch(this::count);
  }

  private void count(Network.Frame frame) {
    if (frame.from() != frame.to()) {
      framesByKind[frame.kind().ordinal()]++;
      bytes += frame.bytes().length;
      peers[frame.from()].set(frame.to());
      peers[frame.to()].set(frame.from());
    }
  }

  void stop() {
    writes += network.writes();
    network.watch(frame -> {});
  }

  long writes() {
    return writes;
  }

  /** A bundle counts as one. */
  long frames() {
    return Arrays.stream(framesByKind).sum();
  }

  long frames(Frames.Kind kind) {
    return framesByKind[kind.ordinal()];
  }

  long bytes() {
    return bytes;
  }

  /** The most peers that any host has written to or heard from. */
  int mostLinksOfAHost() {
    return Arrays.stream(peers, 0, hosts).mapToInt(BitSet::cardinality).max().orElse(0);
  }
}
