package dev.skald.core.object.schedule;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.TurnContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.SetAside;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Objects' schedules in order of due time, and a row for each that gives that time by its name. */
public final class ScheduleBook {
  /** A schedule's place in the index. */
  public record Timer(Address object, long life, String name) {}

  /** A schedule, with its place. */
  public record Due(Timer timer, Schedule schedule) {
    public long occurrence() {
      return schedule.occurrence();
    }

    public CodeName code() {
      return new CodeName(timer.object().type(), schedule.handler());
    }
  }

  private record DueAt(long time) implements Row {
    static DueAt read(Input in) {
      return new DueAt(in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(time);
    }
  }

  /** How far behind a requeued schedule was, and when. */
  private record Lag(long millis, long at) {}

  private static final long LAG_RENEWED_MILLIS = 1000;
  private static final long LAG_SHOWN_MILLIS = 5000;

  private final Map<String, Lag> lagsByType = new HashMap<>();

  private final PutOffs putOffs;

  /** The groups of objects that have had a schedule taken, since none was. */
  private final BitSet takenFrom = new BitSet();

  private record Follower(Timer timer, long occurrence) {}

  /** For a schedule, those that are taken until it has had its turn. None of them is earlier. */
  private final Map<Timer, PriorityQueue<Follower>> followers = new HashMap<>();

  private final EarliestSchedules earliest;
  private final TurnContext context;
  private final DueQueue timers;
  private final SetAside aside;

  public ScheduleBook(TurnContext context) {
    this.context = context;
    putOffs = new PutOffs(context);
    timers = context.newQueue(Table.SCHEDULE_TIMER.key());
    aside = new SetAside(timers, context.settings.queueWindow());
    earliest = new EarliestSchedules(context, this);
  }

  public void tick() {
    putOffs.tick();
  }

  public @Nullable Schedule get(Timer timer) {
    DueAt due = context.rows.get(rowKey(timer), DueAt::read);
    return due == null ? null : context.rows.require(timerKey(timer, due.time()), Schedule::read);
  }

  /**
   * Replaces {@code before}, which must be what {@link #get} gives. Null stands for no schedule.
   */
  public void replace(Timer timer, @Nullable Schedule before, @Nullable Schedule after) {
    Key row = rowKey(timer);
    earliest.replace(timer, before, after);
    if (before != null) {
      putOffs.note(timer.object(), before);
      timers.remove(timerKey(timer, before.due()));
      if (after == null) {
        context.rows.deleteSettled(row);
      } else {
        context.rows.delete(row);
      }
      PriorityQueue<Follower> waiting = followers.isEmpty() ? null : followers.remove(timer);
      if (waiting != null) {
        releaseFirst(waiting);
      }
      if (before.failures() > 0 && (after == null || after.failures() == 0)) {
        context.stalledWork.clear(timer.object(), StalledWork.Kind.SCHEDULE, timer.name());
      }
    }
    if (after != null) {
      putOffs.note(timer.object(), after);
      timers.add(timerKey(timer, after.due()), after);
      context.rows.insert(row, new DueAt(after.due()));
      if (after.isRequeued()) {
        lagsByType.merge(
            timer.object().type(),
            new Lag(context.passed() - after.occurrence(), context.passed()),
            (old, lag) ->
                lag.millis > old.millis || lag.at - old.at > LAG_RENEWED_MILLIS ? lag : old);
      }
    }
  }

  /** Gives back the earliest. The rest would only give way to it, so they follow it at once. */
  private void releaseFirst(PriorityQueue<Follower> waiting) {
    for (Follower first; (first = waiting.poll()) != null; ) {
      Schedule schedule = getTaken(first.timer);
      if (schedule != null && schedule.occurrence() == first.occurrence) {
        timers.giveBack(timerKey(first.timer, schedule.due()));
        if (!waiting.isEmpty()) {
          followers.merge(first.timer, waiting, ScheduleBook::joined);
        }
        return;
      }
    }
  }

  private static PriorityQueue<Follower> joined(
      PriorityQueue<Follower> some, PriorityQueue<Follower> others) {
    if (some.size() < others.size()) {
      others.addAll(some);
      return others;
    }
    some.addAll(others);
    return some;
  }

  /**
   * As {@link #replace}, but a cron with the same times goes on from where it is, with the new
   * event, unless that is before {@code from}. So its random ranges are not drawn again.
   */
  public void set(Timer timer, @Nullable Schedule stored, @Nullable Schedule given, long from) {
    if (stored != null
        && given != null
        && stored.occurrence() >= from
        && given.isSameCron(stored)) {
      replace(timer, stored, given.continuing(stored));
    } else {
      replace(timer, stored, given);
    }
  }

  /** Whether an earlier occurrence may be behind it, or out of the queue. */
  public boolean mayOvertake(Due due) {
    Address object = due.timer.object();
    return due.occurrence() <= putOffs.bound(object)
        || (timers.anyTaken() && takenFrom.get(PutOffs.groupOf(object)));
  }

  private void noteTaken(Timer timer) {
    if (!timers.anyTaken()) {
      takenFrom.clear();
    }
    takenFrom.set(PutOffs.groupOf(timer.object()));
  }

  /** The rows of up to {@code limit} other schedules of the same object. */
  public List<Key> beside(Timer timer, int limit) {
    Key all = firstRowKey(timer);
    Key own = rowKey(timer);
    return context.rows.keys(all, all.endOfPrefix(), limit + 1).stream()
        .filter(row -> !row.equals(own))
        .limit(limit)
        .toList();
  }

  /**
   * Its object's earliest occurrence that {@code counts}, or itself if none is earlier. It reads a
   * page or two of rows, and gives null if it must be asked again. A schedule must be replaced
   * whenever it begins to count.
   */
  public @Nullable Due earliestOfMany(Due due, Predicate<Due> counts) {
    return earliest.search(due, counts);
  }

  /** Passes over a schedule until {@code taken} is replaced. Nothing is written. */
  public void follow(Due due, Timer taken) {
    take(due.timer, due.schedule);
    followers
        .computeIfAbsent(
            taken, unused -> new PriorityQueue<>(Comparator.comparingLong(Follower::occurrence)))
        .add(new Follower(due.timer, due.schedule.occurrence()));
  }

  /** Passes over a schedule that is due, until it is replaced. Another leader would not. */
  public void take(Timer timer, Schedule schedule) {
    noteTaken(timer);
    timers.take(timerKey(timer, schedule.due()));
  }

  /** The schedule, unless it has been replaced or cancelled since it was taken. */
  public @Nullable Schedule getTaken(Timer timer) {
    Schedule schedule = get(timer);
    return schedule != null && timers.isTaken(timerKey(timer, schedule.due())) ? schedule : null;
  }

  public boolean anyDue() {
    return timers.firstDue(context.passed()) != null;
  }

  /** There must be {@link #anyDue}. */
  public Due firstDue() {
    return dueAt(requireNonNull(timers.firstDue(context.passed())));
  }

  public SetAside aside() {
    return aside;
  }

  public void setAside(Timer timer, Schedule schedule) {
    noteTaken(timer);
    aside.add(timerKey(timer, schedule.due()), timer.object());
  }

  /** The oldest that was set aside, unless it has been replaced or cancelled since. */
  public @Nullable Due release() {
    Key key = aside.release();
    return key == null ? null : dueAt(key);
  }

  private Due dueAt(Key key) {
    return new Due(readTimer(timers.rest(key)), context.rows.require(key, Schedule::read));
  }

  /** Whose schedules come first among those that are due. */
  public List<Address> nextObjects(int limit) {
    return timers.peek(context.passed(), limit).stream()
        .map(key -> readTimer(timers.rest(key)).object())
        .toList();
  }

  public long nextDue() {
    return timers.nextDue();
  }

  /** The schedule whose row has this key. */
  public Due at(Key row) {
    return require(readTimer(row.from(1)));
  }

  Due require(Timer timer) {
    return new Due(timer, requireNonNull(get(timer)));
  }

  /** For each type among the first schedules that are due, how late its oldest is. */
  public void findLate(int limit, ObjLongConsumer<String> lateMillis) {
    Consumer<Key> report =
        key ->
            lateMillis.accept(
                readTimer(timers.rest(key)).object().type(), context.passed() - timers.due(key));
    lagsByType.values().removeIf(lag -> context.passed() - lag.at > LAG_SHOWN_MILLIS);
    lagsByType.forEach((type, lag) -> lateMillis.accept(type, lag.millis));
    if (!aside.isEmpty()) {
      report.accept(aside.oldest());
    }
    if (anyDue()) {
      timers.peek(context.passed(), limit).forEach(report);
    }
  }

  /** Removes the schedule whose row has this key. */
  public void remove(Key row) {
    Timer timer = readTimer(row.from(1));
    replace(timer, get(timer), null);
  }

  public static Timer readTimer(Input in) {
    in.skip(Integer.BYTES);
    return new Timer(Address.read(in), in.i64(), in.string());
  }

  /** What the rows of all its object's schedules begin with. */
  static Key firstRowKey(Timer timer) {
    return Key.of(Table.SCHEDULE.key(timer.object()).i64(timer.life()));
  }

  private static Key rowKey(Timer timer) {
    return Key.of(Table.SCHEDULE.key(timer.object()).i64(timer.life()).string(timer.name()));
  }

  /**
   * Those due together sort by hash, as their rows do, so that a burst reads the store in order.
   */
  private Key timerKey(Timer timer, long due) {
    return Key.of(
        timer
            .object()
            .writeTo(timers.key(due).i32(timer.object().hash()))
            .i64(timer.life())
            .string(timer.name()));
  }
}
