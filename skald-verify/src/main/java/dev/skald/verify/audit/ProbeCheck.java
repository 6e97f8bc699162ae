package dev.skald.verify.audit;

import dev.skald.verify.history.Entry.ProbeRead;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * One probe's writes and reads.
 *
 * <p>With one writer, every state is named by its count of events. The history is then linearizable
 * exactly if no read gives less than an operation that ended before it began, and none gives more
 * than had been sent when it ended. That takes a sort, where the general problem takes a search.
 */
final class ProbeCheck {
  private final String key;
  private final List<ProbeWrite> writes = new ArrayList<>();
  private final List<ProbeRead> reads = new ArrayList<>();

  ProbeCheck(String key) {
    this.key = key;
  }

  void add(ProbeWrite write) {
    writes.add(write);
  }

  void add(ProbeRead read) {
    reads.add(read);
  }

  void check(Inspector inspector, Findings findings) {
    TreeMap<Long, Long> sentBy = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    TreeMap<Long, Long> knownBy = new TreeMap<>(sentBy);
    for (ProbeWrite write : writes) {
      sentBy.merge(write.began(), (long) write.upTo(), Math::max);
      if (write.acknowledged()) {
        knownBy.merge(write.ended(), (long) write.upTo(), Math::max);
      }
    }
    reads.forEach(read -> knownBy.merge(read.ended(), read.events(), Math::max));
    long known = runningMaximum(knownBy);
    long sent = runningMaximum(sentBy);
    long[] digests = new long[(int) sent + 1];
    for (int seq = 1; seq <= sent; seq++) {
      digests[seq] = Digest.next(digests[seq - 1], seq);
    }
    for (ProbeRead read : reads) {
      long least = knownBy.lowerEntry(read.began()).getValue();
      long most = sentBy.floorEntry(read.ended()).getValue();
      Supplier<String> evidence =
          () -> "%s had %d to %d events, but gave %s".formatted(key, least, most, read);
      findings.check(Promise.LINEARIZABLE, read.events() >= least, evidence);
      findings.check(Promise.ONCE, read.events() <= most, evidence);
      checkOrder(read.events(), read.digest(), digests, findings);
    }
    inspector.state(
        Names.customerPath(key),
        state -> {
          long events = state.path("events").asLong(-1);
          Supplier<String> evidence =
              () -> "%s should end with %d to %d events: %s".formatted(key, known, sent, state);
          findings.check(Promise.DURABLE, events >= Math.min(known, sent), evidence);
          findings.check(Promise.ONCE, events <= sent, evidence);
          checkOrder(events, state.path("digest").asLong(-1), digests, findings);
        });
  }

  private void checkOrder(long events, long digest, long[] digests, Findings findings) {
    if (events >= 0 && events < digests.length) {
      findings.check(
          Promise.ORDER,
          digest == digests[(int) events],
          () -> "%s had the digest %d after %d events".formatted(key, digest, events));
    }
  }

  /** Raises each value to the highest before it, and gives the highest of all. */
  private static long runningMaximum(Map<Long, Long> byTime) {
    long highest = 0;
    for (Map.Entry<Long, Long> entry : byTime.entrySet()) {
      highest = Math.max(highest, entry.getValue());
      entry.setValue(highest);
    }
    return highest;
  }
}
