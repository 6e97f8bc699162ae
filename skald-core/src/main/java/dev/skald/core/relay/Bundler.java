package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fills a bundle for each of one loop's neighbours, and spaces each link's writes. A link that has
 * been quiet is written at the end of the round. It holds one bundle a link at most, and never
 * waits for a neighbour: the transport drops what a slow one can't take.
 */
final class Bundler {
  /** The least time between a link's writes. See journal/routers.md. */
  static final long SPACING_NANOS = 3_000_000;

  /** A loop with many busy links spaces them further, so that it makes one write in this time. */
  static final long NANOS_A_WRITE = 400_000;

  /**
   * A machine's packets may all pass one queue, which no loop sees but as a long round trip. So a
   * link is written only this many times in a round trip, which costs little if distance is why.
   */
  private static final int WRITES_A_ROUND_TRIP = 3;

  private static final long LONGEST_SPACING_NANOS = 12_000_000;

  /** A bundle with an undo waits only for this. */
  private static final long URGENT_SPACING_NANOS = 1_000_000;

  private static final long NO_ALARM = Long.MAX_VALUE;

  private static final class Link {
    final int node;
    @Nullable Output bundle;
    long beatNanos;
    boolean urgent;
    boolean awaited;
    boolean listed;
    long writtenAt;

    Link(int node, long now) {
      this.node = node;
      writtenAt = now - 1_000_000_000;
    }
  }

  private final Loop loop;
  private final IntToLongFunction beats;
  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Link> waiting = new ArrayList<>();
  private long alarmAt = NO_ALARM;
  private long spacing = SPACING_NANOS;

  /** {@code beats} gives the least time that each neighbour wants between its bundles. */
  Bundler(Loop loop, IntToLongFunction beats) {
    this.beats = beats;
    this.loop = loop;
  }

  /** The bundle will be taken by the neighbour's loop for that lane. */
  void add(int node, int lane, Entry entry, int moreFlags) {
    Link link = links.get(node);
    if (link == null) {
      link = new Link(node, loop.nanos());
      links.put(node, link);
    }
    if (link.bundle != null && link.bundle.size() + entry.length() > WriteBatcher.FULL_BYTES) {
      write(link);
    }
    if (link.bundle == null) {
      link.bundle = Frames.start(Frames.Kind.BUNDLE, lane, entry.length() + 512);
    }
    entry.writeTo(link.bundle, moreFlags);
    link.urgent |= entry.has(Entry.URGENT);
    link.awaited |= !entry.has(Entry.PATIENT);
    if (link.bundle.size() >= WriteBatcher.FULL_BYTES) {
      write(link);
    } else if (!link.listed) {
      link.listed = true;
      waiting.add(link);
    }
  }

  /** Ends a round of the loop. */
  void flush(long roundTripNanos) {
    if (waiting.isEmpty()) {
      return;
    }
    long now = loop.nanos();
    long least =
        Math.clamp(roundTripNanos / WRITES_A_ROUND_TRIP, SPACING_NANOS, LONGEST_SPACING_NANOS);
    // This settles, over a few rounds, at the spacing at which the links use up the budget.
    long budgeted = 0;
    for (Link link : waiting) {
      budgeted += NANOS_A_WRITE * spacing / Math.max(spacing, link.beatNanos);
    }
    spacing = Math.max(least, budgeted);
    long soonest = NO_ALARM;
    for (Link link : waiting) {
      long due = link.writtenAt + spacingOf(link);
      if (link.bundle != null && due > now) {
        soonest = link.awaited ? Math.min(soonest, due) : soonest; // A tick begins a round too.
      } else {
        write(link);
        link.listed = false;
      }
    }
    waiting.removeIf(link -> !link.listed);
    if (soonest != NO_ALARM) {
      wakeAfter(Math.ceilDiv(soonest - now, 1_000_000), now);
    }
  }

  private long spacingOf(Link link) {
    return link.urgent
        ? URGENT_SPACING_NANOS
        : Math.max(spacing, link.awaited ? link.beatNanos : LONGEST_SPACING_NANOS);
  }

  private void wakeAfter(long millis, long now) {
    long at = now + millis * 1_000_000;
    if (at + 1_000_000 <= alarmAt) {
      alarmAt = at;
      loop.schedule(millis, () -> alarmAt = alarmAt == at ? NO_ALARM : alarmAt); // Begins a round.
    }
  }

  private void write(Link link) {
    if (link.bundle != null) {
      link.writtenAt = loop.nanos();
      loop.send(link.node, link.bundle.finish());
      link.bundle = null;
      link.urgent = link.awaited = false;
      link.beatNanos = Math.min(beats.applyAsLong(link.node), LONGEST_SPACING_NANOS);
    }
  }
}
