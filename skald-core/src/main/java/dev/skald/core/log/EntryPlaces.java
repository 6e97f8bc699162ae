package dev.skald.core.log;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica's entries are, by index, at eight bytes each. Later entries are usually in
 * later segments, but not after a {@link Relocation}.
 */
final class EntryPlaces {
  /** Where an entry's record is. */
  record Place(Segment segment, int offset, int size) {}

  /** Consecutive entries in one segment. The halves of a run that has been cut share an array. */
  private static final class Run {
    final Segment segment;

    /** The entry that is, or was, first in {@link #places}. */
    final long base;

    final long first;
    long last;
    long[] places;

    Run(Segment segment, long base, long first, long last, long[] places) {
      this.segment = segment;
      this.base = base;
      this.first = first;
      this.last = last;
      this.places = places;
    }

    void add(int offset, int size) {
      int at = (int) (++last - base);
      if (at == places.length) {
        places = Arrays.copyOf(places, 2 * at);
      }
      places[at] = (long) offset << 32 | size;
    }

    Place get(long index) {
      long place = places[(int) (index - base)];
      return new Place(segment, (int) (place >>> 32), (int) place);
    }
  }

  /** By their first entries. */
  private final NavigableMap<Long, Run> runs = new TreeMap<>();

  void put(long index, Segment segment, int offset, int size) {
    remove(index, index);
    Run run = runWith(index - 1);
    if (run == null || run.segment != segment) {
      run = new Run(segment, index, index, index - 1, new long[8]);
      runs.put(index, run);
    }
    run.add(offset, size);
    segment.entries++;
  }

  /** Forgets the entries from {@code from} to {@code to}, inclusive. */
  void remove(long from, long to) {
    for (var each = runs.floorEntry(to);
        from <= to && each != null && each.getValue().last >= from;
        each = runs.lowerEntry(each.getKey())) {
      Run run = each.getValue();
      if (run.last > to) {
        runs.put(to + 1, new Run(run.segment, run.base, to + 1, run.last, run.places));
      }
      run.last = from - 1;
      if (run.last < run.first) {
        runs.remove(run.first);
      }
    }
  }

  /** Consecutive entries from {@code from} to at most {@code to}, until past {@code maxBytes}. */
  List<Place> get(long from, long to, long maxBytes) {
    List<Place> places = new ArrayList<>();
    long bytes = 0;
    long index = from;
    for (Run run = runWith(index); run != null && index <= to; run = runWith(index)) {
      for (; index <= Math.min(to, run.last); index++) {
        places.add(run.get(index));
        bytes += places.getLast().size() - LogFormat.RECORD_HEADER;
        if (bytes > maxBytes) {
          return places;
        }
      }
    }
    return places;
  }

  /** The size of the records of the entries after {@code index}. */
  long bytesAfter(long index) {
    long bytes = 0;
    for (Run run : runs.values()) {
      for (long each = Math.max(run.first, index + 1); each <= run.last; each++) {
        bytes += run.get(each).size();
      }
    }
    return bytes;
  }

  /** The first entry of the unbroken series that ends at {@code last}, which may be empty. */
  long unbrokenFrom(long last) {
    long first = last + 1;
    for (Run run = runWith(last); run != null; run = runWith(first - 1)) {
      first = run.first;
    }
    return first;
  }

  /** The first entry after {@code index} in that segment, or 0 if there is none. */
  long firstIn(Segment segment, long index) {
    for (Run run : runs.values()) {
      if (run.segment == segment && run.last > index) {
        return Math.max(run.first, index + 1);
      }
    }
    return 0;
  }

  /** The last entry in that segment, or 0 if there is none. */
  long lastIn(Segment segment) {
    for (Run run : runs.descendingMap().values()) {
      if (run.segment == segment) {
        return run.last;
      }
    }
    return 0;
  }

  /** The oldest segment that has an entry after {@code index}. */
  @Nullable Segment oldestAfter(long index) {
    Segment oldest = null;
    for (Run run : runs.values()) {
      if (run.last > index && (oldest == null || run.segment.sequence < oldest.sequence)) {
        oldest = run.segment;
      }
    }
    return oldest;
  }

  /** Writes the places in one segment, for {@link #read}. */
  void write(Output out, @Nullable Segment segment) {
    List<Run> written = runs.values().stream().filter(run -> run.segment == segment).toList();
    out.varint(written.size());
    for (Run run : written) {
      out.varint(run.last).varint(run.last - run.first + 1);
      for (long index = run.first; index <= run.last; index++) {
        Place place = run.get(index);
        out.varint(place.offset()).varint(place.size());
      }
    }
  }

  /** Takes in what {@link #write} wrote. {@code segment} is null if it has been trimmed. */
  void read(Input in, @Nullable Segment segment) {
    for (int left = in.count(); left > 0; left--) {
      readRun(in, in.varlong(), segment);
    }
  }

  void readRun(Input in, long last, @Nullable Segment segment) {
    for (long index = last - in.count() + 1; index <= last; index++) {
      int offset = in.varint();
      int size = in.varint();
      if (segment != null) {
        put(index, segment, offset, size);
      }
    }
  }

  private @Nullable Run runWith(long index) {
    Map.Entry<Long, Run> floor = runs.floorEntry(index);
    return floor != null && floor.getValue().last >= index ? floor.getValue() : null;
  }
}
