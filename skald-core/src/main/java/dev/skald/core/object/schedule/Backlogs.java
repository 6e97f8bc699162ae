package dev.skald.core.object.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.core.memory.Budget;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Rows;
import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The due schedules of objects that have to wait, so that the shard's queue can go on without them.
 * A backlog is a cursor over that queue's rows, with its first few keys in memory. Nothing is
 * written, and the next leader finds the rows where they were. See journal/schedule-backlogs.md.
 */
public final class Backlogs {
  // The keys in memory: so many for all backlogs together, but within these bounds for each.
  // While the node's budget is spent, each keeps only its first.
  private static final int KEYS = 8192;
  private static final int FEWEST_KEYS = 32;
  private static final int MOST_KEYS = 512;

  /** About what a key in a sorted set takes, beside its bytes. */
  private static final int KEY_OVERHEAD = 96;

  /** This leaves out the backlogs of schedules that wait in a line, since lines have limits. */
  private static final int MOST = 4096;

  /** An occurrence that a backlog waits for. Its event, which may be large, stays in its row. */
  public static final class Ticket {
    public final Timer timer;
    private final long occurrence;

    public Ticket(Due due) {
      timer = due.timer();
      occurrence = due.occurrence();
    }
  }

  private final class Backlog {
    final Address object;

    /** Its keys before {@link #unread}. */
    final TreeSet<Key> first = new TreeSet<>();

    /** Its other keys lie from here to {@link #last}. Null if it has no others. */
    @Nullable Key unread;

    /** The latest key that the shard's queue has passed to it. */
    @Nullable Key last;

    /** The occurrence that must have its turn before any of these. */
    @Nullable Ticket awaited;

    /** Whether that turn will come from a line, and not from the shard's queue. */
    boolean inLine;

    boolean isListed;

    Backlog(Address object) {
      this.object = object;
    }

    boolean reaches(Key key) {
      return last != null && key.compareTo(last) <= 0;
    }

    boolean goesOnWithin(Key from, Key to) {
      return unread != null && unread.compareTo(from) >= 0 && unread.compareTo(to) < 0;
    }

    void add(Key key) {
      if (unread == null || key.compareTo(unread) < 0) {
        if (first.add(key)) {
          charge(key, 1);
        }
        if (first.size() > (memory.hasRoom() ? keysOfEach() : 1)) {
          unread = first.getLast();
          remove(unread);
        }
      }
    }

    void remove(Key key) {
      if (first.remove(key)) {
        charge(key, -1);
      }
    }
  }

  private final Rows rows;
  private final Function<Key, Address> objectOf;
  private final Map<Address, Backlog> byObject = new LinkedHashMap<>();

  /** Those that may be able to go on. They take turns. */
  private final ArrayDeque<Backlog> listed = new ArrayDeque<>();

  private final Budget.Account memory;
  private long bytes;

  Backlogs(Rows rows, Budget.Account memory, Function<Key, Address> objectOf) {
    this.memory = memory;
    this.rows = rows;
    this.objectOf = objectOf;
  }

  private void charge(Key key, int count) {
    bytes += (long) count * (key.bytes().length + KEY_OVERHEAD);
    memory.hold(bytes);
  }

  private int keysOfEach() {
    return Math.clamp(KEYS / byObject.size(), FEWEST_KEYS, MOST_KEYS);
  }

  public boolean hasRoomFor(Address object) {
    return byObject.size() < MOST || byObject.containsKey(object);
  }

  /** Has the object's due schedules fire from a backlog, until it has none. */
  public void add(Address object) {
    if (!byObject.containsKey(object)) {
      open(object);
    }
  }

  /** As {@link #add}, and ends any wait. */
  public void open(Address object) {
    resume(byObject.computeIfAbsent(object, Backlog::new));
  }

  /** Holds its object's later schedules until this one, which has been put off, is replaced. */
  public void await(Due due) {
    hold(new Ticket(due), false);
  }

  /** Holds all its object's schedules, while this one waits for a slow handler or receiver. */
  public void awaitInLine(Ticket ticket) {
    hold(ticket, true);
  }

  private void hold(Ticket ticket, boolean inLine) {
    Backlog backlog = byObject.computeIfAbsent(ticket.timer.object(), Backlog::new);
    backlog.awaited = ticket;
    backlog.inLine = inLine;
  }

  /** False once the schedule has been replaced, or an earlier one has been set. */
  public boolean isInLine(Ticket ticket) {
    Backlog backlog = byObject.get(ticket.timer.object());
    return backlog != null && backlog.inLine && ticket.equals(backlog.awaited);
  }

  /** Takes the first of the shard's queue, if its object has a backlog which it must join. */
  boolean take(Key key) {
    Backlog backlog = byObject.isEmpty() ? null : byObject.get(objectOf.apply(key));
    if (backlog == null
        || (backlog.awaited != null
            && !backlog.inLine
            && rows.require(key, Schedule::read).occurrence() <= backlog.awaited.occurrence)) {
      return false;
    }
    backlog.last = backlog.reaches(key) ? backlog.last : key;
    backlog.add(key);
    return true;
  }

  /** Takes a new schedule if it belongs among those that the shard's queue has passed. */
  boolean takeNew(Timer timer, Schedule schedule, Key key) {
    Backlog backlog = byObject.isEmpty() ? null : byObject.get(timer.object());
    if (backlog == null) {
      return false;
    }
    if (backlog.awaited != null && schedule.occurrence() < backlog.awaited.occurrence) {
      resume(backlog);
    }
    if (backlog.reaches(key)) {
      backlog.add(key);
    }
    return backlog.reaches(key);
  }

  void remove(Timer timer, Key key) {
    Backlog backlog = byObject.isEmpty() ? null : byObject.get(timer.object());
    if (backlog != null) {
      backlog.remove(key);
      if (backlog.awaited != null && backlog.awaited.timer.equals(timer)) {
        resume(backlog);
      }
    }
  }

  private void resume(Backlog backlog) {
    backlog.awaited = null;
    if (!backlog.isListed) {
      backlog.isListed = true;
      listed.add(backlog);
    }
  }

  public boolean anyReady() {
    return !listed.isEmpty();
  }

  /**
   * The first key of the backlog whose turn it is, if one is at hand. There must be {@link
   * #anyReady}.
   */
  @Nullable Key next() {
    Backlog backlog = listed.remove();
    backlog.isListed = false;
    if (backlog.awaited != null) {
      return null;
    }
    if (backlog.first.isEmpty() && backlog.unread == null) {
      byObject.remove(backlog.object);
      return null;
    }
    resume(backlog);
    if (backlog.first.isEmpty()) {
      readPage(requireNonNull(backlog.unread), requireNonNull(backlog.last).next());
    }
    return backlog.first.isEmpty() ? null : backlog.first.first();
  }

  /** A page serves every backlog that goes on in it, or each would read the rows of all. */
  private void readPage(Key from, Key end) {
    KeyPage page = rows.pageOnce(from, end, memory.hasRoom() ? keysOfEach() : FEWEST_KEYS);
    Key to = requireNonNullElse(page.next(), end);
    Map<Address, Backlog> served = new HashMap<>();
    for (Backlog backlog : byObject.values()) {
      if (backlog.goesOnWithin(from, to)) {
        backlog.unread = backlog.reaches(to) ? to : null;
        served.put(backlog.object, backlog);
      }
    }
    for (Key key : page.keys()) {
      Backlog owner = served.get(objectOf.apply(key));
      if (owner != null && owner.reaches(key)) {
        owner.add(key);
      }
    }
  }

  /** The first keys of the oldest backlogs. */
  Stream<Key> firstKeys(int limit) {
    return byObject.values().stream()
        .filter(backlog -> !backlog.first.isEmpty())
        .limit(limit)
        .map(backlog -> backlog.first.first());
  }
}
