package dev.skald.core.log;

import dev.skald.core.port.DamagedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest sound prefix of a log. It reads every segment's opening, but the whole of only
 * those segments that hold entries not yet in a store.
 */
final class Recovery {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{12}\\.log");
  private static final int READ_AHEAD = 256 << 10;

  /** A segment that has been written to. */
  private record Used(Segment segment, SegmentCatalog.Opening opening) {}

  private final Disk disk;
  private final boolean onlyCopy;
  private final List<Disk.File> opened = new ArrayList<>();
  private final List<Used> used = new ArrayList<>();
  private final List<String> unused = new ArrayList<>();
  private final byte[] buffer = new byte[READ_AHEAD];
  private @Nullable String damage;

  Recovery(Disk disk, boolean onlyCopy) {
    this.disk = disk;
    this.onlyCopy = onlyCopy;
  }

  /** Fills the catalog, and gives the cut that is due if damage has cost part of the log. */
  @Nullable LogCut recoverInto(SegmentCatalog catalog) throws IOException {
    try {
      List<String> names =
          disk.list().stream().filter(SEGMENT_NAME.asMatchPredicate()).sorted().toList();
      for (String name : names) {
        examine(name);
      }
      checkEnd(names);
      while (!used.isEmpty() && !verify()) {
        // Each failure shortens the log, whose new end may need older segments.
      }
      if (!used.isEmpty()) {
        replay(catalog);
      }
      checkMark(catalog.newest());
      catalog.segments().forEach(segment -> opened.remove(segment.file));
      closeOpened();
      return clearAway(names);
    } catch (IOException | RuntimeException e) {
      catalog.segments().forEach(segment -> segment.file.close());
      closeOpened();
      throw e;
    }
  }

  private void examine(String name) throws IOException {
    Disk.File file = disk.open(name);
    opened.add(file);
    LogFormat.Header header = LogFormat.header(file.read(0, LogFormat.SEGMENT_HEADER));
    if (header == null || !Segment.name(header.sequence()).equals(name)) {
      return;
    }
    Segment segment = new Segment(file, header, disk.blockSize());
    SegmentScanner scanner = new SegmentScanner(segment, disk.blockSize(), buffer);
    List<Write> first = scanner.next();
    if (first != null) {
      used.add(new Used(segment, SegmentCatalog.Opening.of(first.getFirst())));
    } else if (!scanner.findsLaterFrame() && !segment.isCut()) {
      unused.add(name);
    }
  }

  /** Only the next segments in line, as yet unused, may follow the last used one. */
  private void checkEnd(List<String> names) {
    long expected = nextSequence();
    for (String name : names) {
      if (name.compareTo(Segment.name(expected)) >= 0) {
        if (!name.equals(Segment.name(expected)) || !unused.contains(name)) {
          found(Segment.name(expected), 0);
          return;
        }
        expected++;
      }
    }
  }

  /** Checks the segments that the newest one says are needed, and cuts the log at any damage. */
  private boolean verify() throws IOException {
    long neededFrom = used.getLast().opening().neededFrom();
    for (int i = used.size() - 1; i > 0; i--) {
      Used later = used.get(i);
      Segment earlier = used.get(i - 1).segment();
      long expected = later.segment().sequence - 1;
      if (earlier.sequence != expected || earlier.salt != later.opening().previousSalt()) {
        if (expected < neededFrom) {
          used.subList(0, i).clear();
          return true;
        }
        return cut(i, Segment.name(expected), 0);
      }
      if (expected >= neededFrom) {
        SegmentScanner scanner = new SegmentScanner(earlier, disk.blockSize(), buffer);
        while (scanner.offset() < later.opening().previousEnd()) {
          if (!scanner.skip()) {
            return cut(i, earlier.name(), scanner.offset());
          }
        }
      }
    }
    // A file before the first sound one can't have been trimmed, or it would be gone.
    long before = used.getFirst().segment().sequence - 1;
    if (before >= neededFrom && disk.list().contains(Segment.name(before))) {
      return cut(0, Segment.name(before), 0);
    }
    return true;
  }

  private boolean cut(int keep, String name, int offset) {
    found(name, offset);
    used.subList(keep, used.size()).clear();
    return false;
  }

  private void replay(SegmentCatalog catalog) throws IOException {
    used.forEach(each -> catalog.restore(each.segment(), each.opening()));
    Segment newest = used.getLast().segment();
    SegmentScanner scanner = new SegmentScanner(newest, disk.blockSize(), buffer);
    int lastStart = 0;
    int lastEnd = scanner.offset();
    for (List<Write> frame = scanner.next(); frame != null; frame = scanner.next()) {
      lastStart = lastEnd;
      lastEnd = scanner.offset();
      catalog.apply(newest, frame, lastEnd);
    }
    catalog.endRecovery();
    if (scanner.findsLaterFrame() || newest.isCut()) {
      found(newest.name(), scanner.offset());
    }
    makeDurable(newest.file, lastStart, lastEnd);
  }

  private void checkMark(@Nullable Segment newest) throws IOException {
    LogFormat.End marked = EndMark.read(disk);
    LogFormat.End reached =
        newest == null ? new LogFormat.End(0, 0) : new LogFormat.End(newest.sequence, newest.end);
    if (damage == null && marked != null && marked.isBeyond(reached)) {
      boolean sameSegment = marked.sequence() == reached.sequence();
      found(Segment.name(marked.sequence()), sameSegment ? reached.offset() : 0);
    }
  }

  /**
   * The last process may have died before it synced its last frame, or after that sync failed. A
   * cache then counts the frame as clean, and only writing it again gets it to the disk.
   */
  private void makeDurable(Disk.File file, int from, int to) throws IOException {
    if (file.cached()) {
      ByteBuffer frame = disk.allocate(to - from).put(file.read(from, to - from));
      file.write(from, frame.flip());
    }
    file.sync();
  }

  /** Takes out the files that are not kept, in an order that a crash can't turn into a gap. */
  private @Nullable LogCut clearAway(List<String> names) throws IOException {
    if (damage != null) {
      for (String name : disk.list()) {
        if (name.endsWith(LogCut.SET_ASIDE)) {
          disk.delete(name);
        }
      }
    }
    int from = used.isEmpty() ? 0 : names.indexOf(used.getFirst().segment().name());
    for (String name : names.subList(0, from)) {
      disk.delete(name);
    }
    List<String> beyond = names.subList(from + used.size(), names.size());
    if (damage != null) {
      return new LogCut(damage, nextSequence(), beyond, unused);
    }
    for (String name : beyond.reversed()) {
      SegmentPool.retire(disk, name);
    }
    return null;
  }

  private long nextSequence() {
    return used.isEmpty() ? 1 : used.getLast().segment().sequence + 1;
  }

  private void found(String name, int offset) {
    damage = "the log's segment " + name + " is damaged or missing at byte " + offset;
    if (onlyCopy) {
      throw new DamagedException(damage, null);
    }
  }

  private void closeOpened() {
    opened.forEach(Disk.File::close);
    opened.clear();
  }
}
