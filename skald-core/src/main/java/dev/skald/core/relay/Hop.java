package dev.skald.core.relay;

import dev.skald.core.routing.Leaders;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One loop's link to a node: what waits to go there, and whether it arrives. A link in use is
 * pinged a few times a second, and an idle one not at all.
 */
final class Hop {
  private static final long SILENT_MILLIS = 300;
  private static final int MOST_KEPT_BYTES = 1 << 20;

  final int node;
  final Bundle bundle = new Bundle();
  private final LongSupplier pingMillis;

  /** The bundles written since the last answered ping, of which {@link #covered} await a pong. */
  private final List<byte[]> kept = new ArrayList<>();

  private int covered;
  private int keptBytes;
  private long pingedAt;
  private boolean unanswered;
  private boolean down;
  private boolean stopping;

  /** Counted in ticks, so that a loop which was paused itself blames nobody. */
  private long silenceMillis;

  Hop(int node, long now, LongSupplier pingMillis) {
    this.node = node;
    this.pingMillis = pingMillis;
    pingedAt = now - pingMillis.getAsLong();
  }

  boolean pingDue(long now) {
    return now - pingedAt >= pingMillis.getAsLong();
  }

  /** Empties the bundle into a frame from {@code loop}, which is also a ping if one is due. */
  byte[] write(int loop, long now) {
    boolean ping = pingDue(now);
    boolean keep = !bundle.isEmpty() && !down && keptBytes < MOST_KEPT_BYTES;
    byte[] frame = bundle.take(loop, ping);
    if (keep) {
      kept.add(frame);
      keptBytes += frame.length;
    }
    if (ping) {
      pingedAt = now;
      covered = unanswered ? covered : kept.size();
      unanswered = true;
    }
    return frame;
  }

  void ponged(boolean aboutToStop) {
    unanswered = down = false;
    silenceMillis = 0;
    stopping = aboutToStop;
    forget(covered);
  }

  /** Returns whether it has only now been silent for too long. */
  boolean tick() {
    silenceMillis += unanswered ? Leaders.TICK_MILLIS : 0;
    return !down && silenceMillis > Math.max(SILENT_MILLIS, pingMillis.getAsLong());
  }

  long silenceMillis() {
    return silenceMillis;
  }

  /** Takes it out of use until its next pong, and gives the bundles that may have been lost. */
  List<byte[]> fail() {
    down = unanswered = true;
    List<byte[]> lost = List.copyOf(kept);
    forget(kept.size());
    return lost;
  }

  private void forget(int count) {
    List<byte[]> oldest = kept.subList(0, count);
    oldest.forEach(frame -> keptBytes -= frame.length);
    oldest.clear();
    covered = 0;
  }

  /** Whether it should be given a frame for {@code destination}. */
  boolean takes(int destination) {
    return !down && (!stopping || destination == node);
  }

  boolean down() {
    return down;
  }

  /** Whether it is pinged even when nothing is sent to it. */
  boolean inDoubt() {
    return unanswered || stopping || !kept.isEmpty();
  }
}
