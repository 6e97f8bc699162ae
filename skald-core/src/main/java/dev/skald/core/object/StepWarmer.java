package dev.skald.core.object;

import dev.skald.core.channel.Envelope;
import dev.skald.core.state.Rows;
import java.util.List;

/**
 * Draws the keys and the objects of the next few messages into the processor's cache, all at once.
 * Only speed depends on it: see journal/overlapping-cache-misses.md.
 */
final class StepWarmer {
  private final Rows rows;
  private final ResidentKeys keys;

  /** Java has no prefetch, and the compiler would drop a read whose value went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long read;

  StepWarmer(Rows rows, ResidentKeys keys) {
    this.rows = rows;
    this.keys = keys;
  }

  void warm(List<Envelope> messages) {
    long sum = 0;
    for (int i = 0; i < messages.size(); i++) {
      Envelope message = messages.get(i);
      if (message instanceof Envelope.FreeKey free) {
        sum += keys.warm(free.key());
      } else if (message instanceof Envelope.Step step) {
        sum += keys.warm(step.key());
      } else if (message instanceof Envelope.Undo undo) {
        sum += keys.warm(undo.key());
      }
    }
    int[] hashes = new int[messages.size()];
    int count = 0;
    for (int i = 0; i < messages.size(); i++) {
      if (messages.get(i) instanceof Envelope.Step step) {
        hashes[count++] = ObjectRow.keyOf(step.to()).hashCode();
      } else if (messages.get(i) instanceof Envelope.Event event) {
        hashes[count++] = ObjectRow.keyOf(event.to()).hashCode();
      }
    }
    rows.warmObjects(hashes, count);
    read = sum;
  }
}
