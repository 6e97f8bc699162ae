package dev.skald.core.log;

import dev.skald.core.port.Log;
import dev.skald.model.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one replica's entries back from the disk, and with them the other replicas' entries that
 * lie between. A peer that returns has them all read the same segments, so they share a cache.
 */
final class EntryReader {
  private static final Logger LOG = LoggerFactory.getLogger(EntryReader.class);

  /** Reading through this much of other replicas' entries is cheaper than another call. */
  private static final int LARGEST_GAP = 64 << 10;

  private static final int LARGEST_SPAN = 256 << 10;

  private EntryReader() {}

  /**
   * Gives the entries at {@code places}, the first being {@code from}, up to any damage.
   *
   * @throws IOException if the first can't be read for now, and no store has it. The log would seem
   *     to end there.
   */
  static List<Log.Entry> read(
      SegmentCatalog catalog, ShardIndex shard, long from, List<EntryPlaces.Place> places)
      throws IOException {
    List<Log.Entry> entries = new ArrayList<>(places.size());
    byte[] span = Bytes.EMPTY;
    int spanStart = 0;
    int spanLength = 0;
    int lastInSpan = -1;
    for (int i = 0; i < places.size(); i++) {
      EntryPlaces.Place place = places.get(i);
      Segment segment = place.segment();
      if (i > lastInSpan) {
        lastInSpan = lastNear(places, i);
        spanStart = place.offset();
        int length = end(places.get(lastInSpan)) - spanStart;
        span = span.length < length ? new byte[length] : span;
        try {
          spanLength =
              catalog.isFinished(segment)
                  ? segment.file.readFinished(spanStart, span, length)
                  : segment.file.read(spanStart, span, length);
        } catch (IOException e) {
          if (i == 0 && catalog.unreadable(shard, from, segment) && from >= shard.first) {
            throw e;
          }
          LOG.debug("The log's segment {} can't be read", segment.name(), e);
          break;
        }
      }
      Write write =
          LogFormat.record(
              span, place.offset() - spanStart, spanLength, segment.salt, place.offset());
      if (write == null) {
        if (catalog.unreadable(shard, from + i, segment)) {
          LOG.error("The log's segment {} is damaged at byte {}", segment.name(), place.offset());
        }
        break;
      }
      entries.add(new Log.Entry(write.index(), write.term(), write.detail(), write.payload()));
    }
    return entries;
  }

  private static int lastNear(List<EntryPlaces.Place> places, int first) {
    EntryPlaces.Place start = places.get(first);
    int last = first;
    while (last + 1 < places.size()) {
      EntryPlaces.Place next = places.get(last + 1);
      if (next.segment() != start.segment()
          || next.offset() < places.get(last).offset()
          || next.offset() - end(places.get(last)) > LARGEST_GAP
          || end(next) - start.offset() > LARGEST_SPAN) {
        break;
      }
      last++;
    }
    return last;
  }

  private static int end(EntryPlaces.Place place) {
    return place.offset() + place.size();
  }
}
