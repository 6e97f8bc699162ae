package dev.skald.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.Names;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The times that a shard has lost its latest work, as by a restore, and how far it has recovered.
 * What was lost may include any outside call, so work that it may have shared is in doubt.
 *
 * <p>Losses are numbered. Every saga, message and call carries an <b>epoch</b>: the number of the
 * last loss whose recovery had ended when a client or a schedule began its chain of work. Each
 * later loss puts it in doubt. So a restore rewrites no work, and doubt follows a chain to any
 * shard, however long that takes, until an operator has the losses {@linkplain #forget forgotten}.
 *
 * <p>When only some shards lose writes, the others' own work is not in doubt. So what the first
 * send {@linkplain #epochToSend gets a negative epoch}, and the others {@linkplain #allowForOthers
 * record} a loss of number 0, which doubts only such work.
 *
 * <p>Work in doubt {@linkplain #holds waits} for an operator before it calls out or completes,
 * unless the operator has said that it takes the {@linkplain #assumeSameCourse same course}.
 */
public final class Restores {
  private static final String HELD = "it is held since a restore, until skald release-calls";

  /** Why a call that this {@link #holds} is listed. */
  public static final String IN_DOUBT =
      "it may have been made in what was lost, even under another key: look it up at the service by what it does and resolve it, or see skald release-calls --same-course";

  /** Why a call that {@link CallKey.Status#MAY_HAVE_ANOTHER} key is not sent. */
  public static final String KEY_UNKNOWN =
      "it may have been made after the backup under another key, or at another host: look it up at the service by what it does, and resolve it";

  /** The epoch of work in doubt whose ids and names may differ from those that it had. */
  public static final int RENAMED = -2;

  /** The epoch of work in doubt that comes from a shard which has lost writes alone. */
  private static final int FROM_LOSS = -3;

  private static final Key KEY = Key.of(Table.RESTORES.key());
  private static final Key CHANGE = Key.of(Table.RESTORES.key().u8(1));
  private static final Key FORGOTTEN = Key.of(Table.RESTORES.key().u8(2));
  private static final long NOT_YET = Long.MAX_VALUE;

  /**
   * A loss must have a higher number than any that other shards have had alone, or their work would
   * not be in doubt here. So restores take the multiples of this, and histories count on from
   * those.
   */
  private static final int NUMBERS_A_RESTORE = 256;

  /** How long a saga has to catch up once its calls may go, whatever its deadline. */
  public static final long GRACE_MILLIS = 300_000;

  /** The same for its steps' schedules. It is shorter, since a saga may need one to fire. */
  private static final long SCHEDULES_GRACE_MILLIS = 120_000;

  /**
   * @param since a time up to which nothing was lost
   * @param namesKept whether the shard had the secret that turns names into keys
   * @param held false while an operator's word stands that its work takes the same course
   * @param endedAt when its recovery was ended
   */
  private record Loss(int number, long since, boolean namesKept, boolean held, long endedAt) {
    Loss held(boolean waits) {
      return new Loss(number, since, namesKept, waits, endedAt);
    }

    Loss endedBy(long time) {
      return new Loss(number, since, namesKept, held, Math.min(endedAt, time));
    }
  }

  private record State(List<Loss> losses, int epoch, long releasedAt, long history) implements Row {
    static final State NEVER_RESTORED = new State(List.of(), 0, 0, 0);

    static State read(Input in) {
      return new State(
          in.list(
              loss ->
                  new Loss(
                      loss.varint(), loss.varlong(), loss.bool(), loss.bool(), loss.varlong())),
          in.varint(),
          in.varlong(),
          in.i64());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(losses.size());
      losses.forEach(
          loss ->
              out.varint(loss.number)
                  .varint(loss.since)
                  .bool(loss.namesKept)
                  .bool(loss.held)
                  .varint(loss.endedAt));
      out.varint(epoch).varint(releasedAt).i64(history);
    }
  }

  /** The latest loss that was still held when it was forgotten, and when that was. */
  private record Forgotten(int number, long at) implements Row {
    static Forgotten read(Input in) {
      return new Forgotten(in.varint(), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(number).varint(at);
    }
  }

  private final Rows rows;
  private State state;

  public Restores(Rows rows) {
    this.rows = rows;
    State stored = rows.get(KEY, State::read);
    state = stored == null ? State.NEVER_RESTORED : stored;
  }

  /**
   * Records that whatever the shard did after {@code since} is lost. It holds its calls until
   * {@link #release}, and is recovering until {@link #end}. It writes one row.
   */
  public void begin(long since) {
    begin(lastRestore() + NUMBERS_A_RESTORE, since);
  }

  private void begin(int number, long since) {
    if (!any()) {
      clearChange(); // It was about losses that have been forgotten.
    }
    add(new Loss(number, Math.max(1, since), Names.haveSecret(rows), true, NOT_YET), NOT_YET);
  }

  /**
   * The same for writes that went with a node in the history of that depth, and not by a restore.
   */
  public void beginAlone(long since, int depth) {
    begin(Math.max(latest() + 1, lastRestore() + depth), since);
  }

  /** This shard has lost nothing, but others may have, and may now send it their work again. */
  public void allowForOthers(long now) {
    if (!any()) {
      clearChange();
    }
    List<Loss> losses = new ArrayList<>(state.losses);
    losses.removeIf(earlier -> earlier.number == 0 && earlier.endedAt == 0);
    losses.addFirst(new Loss(0, Math.max(1, now), true, true, 0));
    save(new State(losses, state.epoch, state.releasedAt, state.history));
  }

  /** The epoch that puts such work in doubt on any shard, if it is in doubt here. */
  public int epochToSend(int epoch) {
    for (Loss loss : state.losses) {
      if (0 <= epoch && epoch < loss.number && loss.number % NUMBERS_A_RESTORE != 0) {
        return FROM_LOSS;
      }
    }
    return epoch;
  }

  private int lastRestore() {
    return latest() - latest() % NUMBERS_A_RESTORE;
  }

  /**
   * Takes over a restore that an earlier release made, whose keys can't be worked out any more.
   *
   * @param over whether only work with a negative epoch is still in doubt
   * @param releasedAt {@link Long#MAX_VALUE} if calls are still held
   */
  public void inherit(long since, long releasedAt, boolean over) {
    add(new Loss(over ? 0 : 1, since, false, false, over ? releasedAt : NOT_YET), releasedAt);
  }

  private void add(Loss loss, long releasedAt) {
    List<Loss> losses = new ArrayList<>(state.losses);
    losses.add(loss);
    save(new State(losses, state.epoch, releasedAt, state.history));
  }

  /**
   * Takes an operator's word that work in doubt makes the same calls, and ends as it did in what
   * was lost. It releases calls too, and gives the sagas that have waited time to catch up.
   */
  public void assumeSameCourse(long now) {
    clearChange();
    if (forgotten() != null) {
      rows.delete(FORGOTTEN);
    }
    if (ever() && !takesSameCourse()) {
      save(new State(allHeld(false), state.epoch, now, state.history));
    }
  }

  /** Whether an operator's word stands, or stood when the losses were forgotten. */
  public boolean takesSameCourse() {
    return wasReleased() && !holdsAny();
  }

  /** Another build leads the shard, and the operator's word did not cover that one. */
  public void buildChanged() {
    if (any()) {
      noteChange("another build has run");
      save(new State(allHeld(true), state.epoch, state.releasedAt, state.history));
    }
  }

  /** Records that work in doubt may now get other keys, or go to other hosts, and why. */
  public void noteChange(String what) {
    String noted = change();
    if (!noted.contains(what)) {
      String all = noted.isEmpty() ? what : noted + "; " + what;
      rows.put(CHANGE, new Row.Raw(all.getBytes(UTF_8)));
    }
  }

  /** What has changed that no operator has vouched for, or empty. */
  public String change() {
    Row.Raw noted = rows.get(CHANGE, Row.Raw::read);
    return noted == null ? "" : new String(noted.bytes(), UTF_8);
  }

  private void clearChange() {
    if (!change().isEmpty()) {
      rows.delete(CHANGE);
    }
  }

  private List<Loss> allHeld(boolean held) {
    return state.losses.stream().map(loss -> loss.held(held)).toList();
  }

  /** Whether work of that epoch must wait for an operator before it calls out or completes. */
  public boolean holds(int epoch) {
    return doubts(epoch)
        && state.losses.stream().anyMatch(loss -> loss.held && epoch < loss.number);
  }

  /** The same for a saga's decision, which still waits if the saga began before {@link #forget}. */
  public boolean holdsDecision(int epoch, long startedAt) {
    Forgotten loss = epoch < latest() ? forgotten() : null;
    return holds(epoch) || (loss != null && epoch < loss.number && startedAt <= loss.at);
  }

  private @Nullable Forgotten forgotten() {
    return rows.get(FORGOTTEN, Forgotten::read);
  }

  public boolean holdsAny() {
    return holds(Integer.MIN_VALUE);
  }

  /** Why a call of that epoch may not be sent, or null. */
  public @Nullable String whyHeld(int epoch) {
    return holds(epoch) ? IN_DOUBT : holdsCalls() ? HELD : null;
  }

  /** Tells a restored cluster from every other with the same past, or is 0. */
  public long history() {
    return state.history;
  }

  public void setHistory(long history) {
    save(new State(state.losses, state.epoch, state.releasedAt, history));
  }

  /** Whether any work may be in doubt. */
  public boolean any() {
    return !state.losses.isEmpty();
  }

  /** Whether any work has ever been in doubt, so that some may still be listed. */
  public boolean ever() {
    return any() || latest() > 0;
  }

  public boolean holdsCalls() {
    return state.releasedAt == NOT_YET;
  }

  /** Whether it has ever held its calls, and no longer does. */
  public boolean wasReleased() {
    return state.releasedAt != 0 && !holdsCalls();
  }

  public long releasedAt() {
    return state.releasedAt;
  }

  /** Lets the calls go that it no longer {@link #holds}, now that nothing else can make them. */
  public void release(long now) {
    if (holdsCalls()) {
      save(new State(state.losses, state.epoch, now, state.history));
    }
  }

  /** Whether work that begins now may repeat lost work. */
  public boolean recovering() {
    return doubts(state.epoch);
  }

  /**
   * Takes work that begins from now on as new. Calls must have been released.
   *
   * @param elsewhere the {@link #latest} of any other shard, to which that work may go
   */
  public void end(int elsewhere, long now) {
    int epoch = Math.max(latest(), elsewhere);
    if (epoch != state.epoch) {
      List<Loss> losses = state.losses.stream().map(loss -> loss.endedBy(now)).toList();
      save(new State(losses, epoch, state.releasedAt, state.history));
    }
  }

  /**
   * Takes all work as new, since only an operator can say so of an endless chain. What is listed as
   * held goes on waiting, so that no longer counts as released.
   */
  public void forget(long now) {
    if (holdsAny()) {
      Forgotten earlier = forgotten();
      int number = Math.max(state.losses.getLast().number, earlier == null ? 0 : earlier.number);
      rows.put(FORGOTTEN, new Forgotten(number, now));
    }
    if (any()) {
      save(new State(List.of(), latest(), holdsAny() ? 0 : state.releasedAt, state.history));
    }
  }

  /** The epoch of work that begins now. */
  public int epoch() {
    return state.epoch;
  }

  /** The epoch of work that would have begun at that time, which has come. */
  public int epochAt(long time) {
    for (Loss loss : state.losses) {
      if (time <= loss.endedAt) {
        return Math.min(state.epoch, loss.number - 1);
      }
    }
    return state.epoch;
  }

  /** The epoch of work that is known to be no part of anything that was lost. */
  public int latest() {
    return state.losses.isEmpty()
        ? state.epoch
        : Math.max(state.epoch, state.losses.getLast().number);
  }

  /** Whether work of that epoch may also have been done in what was lost. */
  public boolean doubts(int epoch) {
    return any() && epoch < state.losses.getLast().number;
  }

  /** The earliest that a call of that epoch may have been made in what was lost, or 0. */
  public long doubtedSince(int epoch) {
    return doubts(epoch)
        ? state.losses.stream()
            .filter(loss -> epoch < loss.number)
            .mapToLong(Loss::since)
            .min()
            .orElseThrow()
        : 0;
  }

  /** Whether a named call of that epoch has the key that it had in whatever was lost. */
  public boolean keepsNames(int epoch) {
    return !doubts(epoch)
        || (epoch != RENAMED
            && state.losses.stream().allMatch(loss -> loss.namesKept || loss.number <= epoch));
  }

  /** Marks a key that has just been chosen, if the call may have had another in what was lost. */
  public CallKey judge(CallKey key, boolean named, int epoch) {
    boolean sole = named ? keepsNames(epoch) : !doubts(epoch);
    return sole || key.status() != CallKey.Status.SOLE
        ? key
        : key.with(CallKey.Status.MAY_HAVE_ANOTHER);
  }

  /**
   * The earliest that a saga may time out, or 0 if a restore has not held it up. The lost cluster
   * may well have completed it.
   */
  public long earliestDeadline(int epoch, long startedAt, boolean awaitsOperator, long now) {
    if (holdsCalls() || awaitsOperator) {
      return now + GRACE_MILLIS;
    }
    long heldUntil = doubts(epoch) ? heldUntil(epoch) : NOT_YET;
    return startedAt <= heldUntil && heldUntil != NOT_YET ? heldUntil + GRACE_MILLIS : 0;
  }

  /** When the time of sagas of that epoch, which is in doubt, began to run again. */
  private long heldUntil(int epoch) {
    return Math.max(state.releasedAt, holds(epoch) ? state.losses.getLast().endedAt : 0);
  }

  /**
   * Whether an open step's schedule must wait, if its firing has that epoch. After a loss of only
   * some shards it need not, since the time of other shards' sagas runs on.
   */
  public boolean holdsSchedulesOfSteps(int epoch, long now) {
    return doubts(epoch)
        && state.losses.getLast().number == lastRestore()
        && now - SCHEDULES_GRACE_MILLIS < heldUntil(epoch);
  }

  private void save(State next) {
    state = next;
    rows.put(KEY, next);
  }
}
