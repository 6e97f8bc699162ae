package dev.skald.core.object.schedule;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Remembers the earliest schedules of objects that have too many to read for each firing. */
public final class EarliestSchedules {
  private static final int MOST_OBJECTS = 4096;
  private static final int PAGE = 512;
  private static final long UNUSED_MILLIS = 600_000;

  /** One in so many of an object's schedules is kept, so a firing costs about that many reads. */
  private static final int ONE_IN = 32;

  private record Entry(long occurrence, long due, String name) {
    Entry(Timer timer, Schedule schedule) {
      this(schedule.occurrence(), schedule.due(), timer.name());
    }
  }

  private static final Comparator<Entry> BY_TIME =
      Comparator.comparingLong(Entry::occurrence)
          .thenComparingLong(Entry::due)
          .thenComparing(Entry::name);

  private static final class OfObject {
    /** Of the rows that have been read, all that count before the horizon, and none after it. */
    final TreeSet<Entry> earliest = new TreeSet<>(BY_TIME);

    long horizon = Long.MIN_VALUE;
    @Nullable Key unread;
    int rowsRead;
    int room;
    long askedAt;

    void beginSearch(Key first) {
      unread = first;
      horizon = Long.MAX_VALUE;
      room = 4 + rowsRead / ONE_IN;
      rowsRead = 0;
    }

    void add(Timer timer, Schedule schedule) {
      if (schedule.occurrence() < horizon) {
        earliest.add(new Entry(timer, schedule));
        if (earliest.size() > room) {
          horizon = earliest.removeLast().occurrence;
        }
      }
    }
  }

  private final LinkedHashMap<Key, OfObject> objects = new LinkedHashMap<>();
  private final TurnContext context;
  private final ScheduleBook schedules;
  private final Predicate<Schedule> among;

  EarliestSchedules(TurnContext context, ScheduleBook schedules, Predicate<Schedule> among) {
    this.among = among;
    this.context = context;
    this.schedules = schedules;
  }

  /** Whether that schedule's object has been searched of late. */
  public boolean knows(Timer timer) {
    return !objects.isEmpty() && objects.containsKey(ScheduleBook.firstRowKey(timer));
  }

  /**
   * Its object's earliest occurrence that {@code counts}, or itself if none is earlier. It reads a
   * page or two of rows, and gives null if it must be asked again. A schedule must be replaced
   * whenever it begins to count.
   */
  public @Nullable Due search(Due due, Predicate<Due> counts) {
    Timer own = due.timer();
    Key first = ScheduleBook.firstRowKey(own);
    OfObject known = remember(first);
    readPage(first, known, counts);
    if (known.unread != null) {
      return null;
    }
    long occurrence = due.schedule().occurrence();
    while (!known.earliest.isEmpty() && known.earliest.first().occurrence < occurrence) {
      Due earlier =
          schedules.require(new Timer(own.object(), own.life(), known.earliest.first().name));
      if (counts.test(earlier)) {
        return earlier;
      }
      known.earliest.removeFirst();
    }
    if (occurrence <= known.horizon) {
      return due;
    }
    known.beginSearch(first);
    return search(due, counts);
  }

  private OfObject remember(Key first) {
    OfObject known = objects.computeIfAbsent(first, unused -> new OfObject());
    objects.putLast(first, known);
    known.askedAt = context.loop.millis();
    while (mayForget(objects.firstEntry().getValue(), known.askedAt)) {
      objects.pollFirstEntry();
    }
    return known;
  }

  /** A search that was always crowded out half way would never end. */
  private boolean mayForget(OfObject oldest, long now) {
    return now - oldest.askedAt > UNUSED_MILLIS
        || (objects.size() > MOST_OBJECTS && oldest.unread == null);
  }

  private void readPage(Key first, OfObject known, Predicate<Due> counts) {
    if (known.unread == null) {
      return;
    }
    KeyPage page = context.rows.pageOnce(known.unread, first.endOfPrefix(), PAGE);
    for (Key row : page.keys()) {
      Due due = schedules.at(row);
      if (due.schedule().occurrence() < known.horizon
          && among.test(due.schedule())
          && counts.test(due)) {
        known.add(due.timer(), due.schedule());
      }
    }
    known.rowsRead += page.keys().size();
    known.unread = page.next();
  }

  void replace(Timer timer, @Nullable Schedule before, @Nullable Schedule after) {
    OfObject known = objects.isEmpty() ? null : objects.get(ScheduleBook.firstRowKey(timer));
    if (known != null && before != null) {
      known.earliest.remove(new Entry(timer, before));
    }
    if (known != null && after != null && among.test(after)) {
      known.add(timer, after);
    }
  }
}
