package dev.skald.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BundlerTest {
  private final LoneShard loop = new LoneShard(Topology.even(1, 1).shards().getFirst());
  private final Bundler bundler = new Bundler(loop, node -> 0);
  private long roundTripNanos;

  @Test
  void aQuietLinkIsWrittenAtOnceAndABusyOneEveryFewMillis() {
    add(0, 0, 10);
    bundler.flush(roundTripNanos);
    assertThat(entriesInEachBundle()).containsExactly(1);

    keepBusy(1, 6);
    assertThat(entriesInEachBundle()).containsExactly(1, 3, 3);
  }

  @Test
  void aLoopMakesNoMoreWritesForHavingMoreLinks() {
    keepBusy(100, 1000);
    assertThat(loop.sent).hasSizeBetween(2400, 2700);
  }

  @Test
  void aLinkIsWrittenThreeTimesInALongRoundTrip() {
    roundTripNanos = 24_000_000;
    keepBusy(1, 17);
    assertThat(entriesInEachBundle()).containsExactly(1, 8, 8);
  }

  @Test
  void anUndoWaitsAMillisecondAtMostAndTakesTheLinksOtherFramesAlong() {
    keepBusy(100, 10);
    loop.sent.clear();
    add(7, Entry.URGENT, 10);
    bundler.flush(roundTripNanos);
    assertThat(entriesInEachBundle()).containsExactly(10);
  }

  @Test
  void aLargeFrameLeavesAtOnceInABundleOfItsOwn() {
    keepBusy(1, 2);
    loop.sent.clear();
    add(0, 0, WriteBatcher.FULL_BYTES);
    assertThat(entriesInEachBundle()).containsExactly(1, 1);
    assertThat(loop.sent.getLast().length).isGreaterThan(WriteBatcher.FULL_BYTES);
  }

  private void keepBusy(int links, int millis) {
    for (int round = 0; round < millis; round++) {
      loop.spend(1, 0);
      for (int node = 0; node < links; node++) {
        add(node, 0, 10);
      }
      bundler.flush(roundTripNanos);
    }
  }

  private void add(int node, int flags, int bytes) {
    bundler.add(node, 0, Entry.of(0, node, flags, new byte[bytes]), 0);
  }

  private List<Integer> entriesInEachBundle() {
    List<Integer> counts = new ArrayList<>();
    for (byte[] bundle : loop.sent) {
      Input in = Frames.open(bundle);
      in.skip(1 + Integer.BYTES);
      int count = 0;
      for (; in.remaining() > 0; count++) {
        Entry.read(in);
      }
      counts.add(count);
    }
    return counts;
  }
}
