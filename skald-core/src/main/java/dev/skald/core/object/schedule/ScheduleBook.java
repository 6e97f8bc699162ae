package dev.skald.core.object.schedule;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.TurnContext;
import dev.skald.core.memory.Use;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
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

  private final EarliestSchedules earliest;
  private final EarliestSchedules earliestPutOff;
  private final TurnContext context;
  private final DueQueue timers;
  private final Backlogs backlogs;

  public ScheduleBook(TurnContext context) {
    this.context = context;
    putOffs = new PutOffs(context);
    timers = context.newQueue(Table.SCHEDULE_TIMER.key());
    backlogs = new Backlogs(context.rows, context.account(Use.BACKLOG_KEYS), this::objectOf);
    earliest = new EarliestSchedules(context, this, schedule -> true);
    earliestPutOff = new EarliestSchedules(context, this, Schedule::isPutOff);
  }

  public @Nullable Schedule get(Timer timer) {
    DueAt due = context.rows.get(rowKey(timer), DueAt::read);
    return due == null ? null : context.rows.require(timerKey(timer, due.time()), Schedule::read);
  }

  /**
   * Replaces {@code before}, which must be what {@link #get} gives. Null stands for no schedule.
   */
  public void replace(Timer timer, @Nullable Schedule before, @Nullable Schedule after) {
    if (after != null) {
      putOffs.note(timer.object(), after);
    }
    replacePassable(timer, before, after);
  }

  /** As {@link #replace}, with a schedule that later ones may pass, and so need not look for. */
  public void replacePassable(Timer timer, @Nullable Schedule before, @Nullable Schedule after) {
    replaceRows(timer, before, after);
    if (before != null && before.failures() > 0 && (after == null || after.failures() == 0)) {
      unlist(timer);
    }
  }

  private void replaceRows(Timer timer, @Nullable Schedule before, @Nullable Schedule after) {
    Key row = rowKey(timer);
    earliest.replace(timer, before, after);
    earliestPutOff.replace(timer, before, after);
    if (before != null) {
      putOffs.noteRemoved(before);
      Key key = timerKey(timer, before.due());
      timers.remove(key);
      backlogs.remove(timer, key);
      if (after == null) {
        context.rows.deleteSettled(row);
      } else {
        context.rows.delete(row);
      }
    }
    if (after != null) {
      Key key = timerKey(timer, after.due());
      if (backlogs.takeNew(timer, after, key)) {
        context.rows.insert(key, after);
      } else {
        timers.add(key, after);
      }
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

  /** Whether an earlier occurrence may be behind it in the queue. */
  public boolean mayOvertake(Due due) {
    return due.occurrence() <= putOffs.bound(due.timer.object());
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

  /** The search among all the schedules of an object that has many. */
  public EarliestSchedules earliest() {
    return earliest;
  }

  /** The same among those that have been put off, which alone can be out of order in the queue. */
  public EarliestSchedules earliestPutOff() {
    return earliestPutOff;
  }

  public boolean anyDue() {
    return timers.firstDue(context.passed()) != null;
  }

  /** There must be {@link #anyDue}. Null means that it has joined its object's backlog. */
  public @Nullable Due firstDue() {
    Key key = requireNonNull(timers.firstDue(context.passed()));
    if (backlogs.take(key)) {
      timers.passOver(key);
      return null;
    }
    return dueAt(key);
  }

  public Backlogs backlogs() {
    return backlogs;
  }

  /** There must be {@link Backlogs#anyReady}. Null means that it must be asked again. */
  public @Nullable Due firstOfBacklog() {
    Key key = backlogs.next();
    return key == null ? null : dueAt(key);
  }

  private Address objectOf(Key key) {
    Input in = timers.rest(key);
    in.skip(Integer.BYTES);
    return Address.read(in);
  }

  private Due dueAt(Key key) {
    return new Due(readTimer(timers.rest(key)), context.rows.require(key, Schedule::read));
  }

  /** Whose schedules come first among those that are due. */
  public List<Address> nextObjects(int limit) {
    return timers.peek(context.passed(), limit).stream().map(this::objectOf).toList();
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
        key -> lateMillis.accept(objectOf(key).type(), context.passed() - timers.due(key));
    lagsByType.values().removeIf(lag -> context.passed() - lag.at > LAG_SHOWN_MILLIS);
    lagsByType.forEach((type, lag) -> lateMillis.accept(type, lag.millis));
    backlogs.firstKeys(limit).forEach(report);
    if (anyDue()) {
      timers.peek(context.passed(), limit).forEach(report);
    }
  }

  /**
   * Removes a schedule of a deleted object. A stalled entry has no life in its key, so it stays if
   * it is now that of a schedule of the object's {@code presentLife}.
   */
  public void removeDeleted(Due deleted, long presentLife) {
    Timer timer = deleted.timer();
    Schedule successor =
        deleted.schedule().failures() == 0 || presentLife == 0
            ? null
            : get(new Timer(timer.object(), presentLife, timer.name()));
    replaceRows(timer, deleted.schedule(), null);
    if (deleted.schedule().failures() > 0 && (successor == null || successor.failures() == 0)) {
      unlist(timer);
    }
  }

  private void unlist(Timer timer) {
    context.stalledWork.clear(timer.object(), StalledWork.Kind.SCHEDULE, timer.name());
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
