package dev.skald.core.watch;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One shard's watches. They are in memory only: a new leader is asked anew. A change only marks its
 * key, which is read again between turns. Like any read's, that answer leaves with the commit.
 */
public final class Watchers {
  /** A shard refuses to hold more. docs/watching.md states it. */
  private static final int MOST = 50_000;

  private static final long SWEEP_MILLIS = 250;

  /**
   * A read's answer, with the length of its owner's journal.
   *
   * @param began tells that journal from a deleted owner's of the same key
   * @param onlyTurns whether only a turn changes what is stored of it
   */
  public record View(Response answer, long began, long turns, boolean onlyTurns) {
    private static View of(Response problem) {
      return new View(problem, 0, 0, false);
    }
  }

  /** Reads an object or a saga as a client does. */
  public interface Reader {
    View read(Address address) throws Failure;
  }

  private record Watcher(String seen, long until, long group, Consumer<Response> answer) {}

  private record Watched(Address address, Reader reader, ArrayDeque<Watcher> watchers) {}

  private final TurnContext context;
  private final Reader objects;
  private final Reader sagas;
  private final Map<Key, Watched> watched = new LinkedHashMap<>();
  private final SequencedSet<Key> toRead = new LinkedHashSet<>();

  /** Gateways name these again until they are answered. */
  private final Set<Long> hurried = new HashSet<>();

  private int count;
  private long nextSweep;

  public Watchers(TurnContext context, Reader objects, Reader sagas) {
    this.context = context;
    this.objects = objects;
    this.sagas = sagas;
    nextSweep = context.loop.millis();
  }

  /** The row whose changes a watch waits for. */
  public static Key rowOf(Request.Watch watch) {
    return Key.of((watch.saga() ? Table.SAGA : Table.OBJECT).key(watch.address()));
  }

  /** Answers now, or once there is something new or its wait is over. */
  public void add(Request.Watch watch, long group, Consumer<Response> answer) throws Failure {
    Reader reader = watch.saga() ? sagas : objects;
    View view = reader.read(watch.address());
    WatchedValue value = sightOf(view, watch.saga());
    boolean repeats = value.repeats(watch.after());
    // The application's code may show one stored value in another way each time, as by the clock.
    // That is no news until the wait ends, or a client that asks again at once would never rest.
    boolean unchanged =
        view.onlyTurns && view.answer.code().succeeded() && value.hasPlaceOf(watch.after());
    if (watch.waitMillis() == 0 || !(repeats || unchanged)) {
      answer.accept(value.answerAfter(watch.after()));
      return;
    }
    if (count >= MOST) {
      throw new Failure(ResultCode.BUSY, "the shard has " + MOST + " watchers already");
    }
    if (count++ == 0) {
      context.rows.listen(this::changed);
    }
    long until = context.loop.millis() + watch.waitMillis();
    watched
        .computeIfAbsent(
            rowOf(watch), row -> new Watched(watch.address(), reader, new ArrayDeque<>(1)))
        .watchers
        .add(new Watcher(repeats ? value.version : watch.after(), until, group, answer));
  }

  private void changed(Key row) {
    if (watched.containsKey(row)) {
      toRead.add(row);
    }
  }

  /** Ends the waits of these groups of requests early. */
  public void hurry(List<Long> groups) {
    if (count > 0) {
      hurried.addAll(groups);
    }
  }

  public boolean hasWork() {
    return !toRead.isEmpty();
  }

  /** Reads what has changed, once for all its watchers, while there is room. */
  public void run() {
    while (hasWork() && context.hasRoom()) {
      Key row = toRead.removeFirst();
      Watched one = watched.get(row);
      if (one != null) {
        tell(row, one);
      }
    }
    if (count == 0) {
      context.rows.listen(null);
    }
  }

  private void tell(Key row, Watched one) {
    WatchedValue value = sightOf(readOrFail(one), false);
    long now = context.loop.millis();
    for (int left = one.watchers.size(); left > 0; left--) {
      if (!context.batch.hasRoomForAnswers()) {
        toRead.add(row);
        break;
      }
      Watcher watcher = one.watchers.remove();
      if (watcher.until > now && value.repeats(watcher.seen)) {
        one.watchers.add(new Watcher(value.version, watcher.until, watcher.group, watcher.answer));
      } else {
        count--;
        watcher.answer.accept(value.answerAfter(watcher.seen));
      }
    }
    if (one.watchers.isEmpty()) {
      watched.remove(row);
    }
  }

  private static View readOrFail(Watched one) {
    try {
      return one.reader.read(one.address);
    } catch (Failure failure) {
      return View.of(failure.toResponse());
    } catch (UnreadableRowException unreadable) {
      return View.of(Response.problem(ResultCode.FAILED, "it needs a row that can't be read"));
    } catch (RuntimeException bug) {
      return View.of(AnswerGuard.failed(bug));
    }
  }

  /** A saga's status also changes with no entry, as when it stalls. Only a held watch sees that. */
  private WatchedValue sightOf(View view, boolean unseenChanges) {
    // After a restore, or once a node is given up, the same turn's number may come again.
    long history = context.restores.history() + context.lastLed.era();
    return new WatchedValue(view.answer(), history, view.began(), view.turns(), unseenChanges);
  }

  /** Finds the watches whose time is up. */
  public void tick() {
    long now = context.loop.millis();
    if (now < nextSweep) {
      return;
    }
    nextSweep = now + SWEEP_MILLIS;
    watched.forEach((row, one) -> sweep(row, one.watchers, now));
    hurried.clear();
  }

  private void sweep(Key row, ArrayDeque<Watcher> watchers, long now) {
    for (int left = watchers.size(); left > 0; left--) {
      Watcher watcher = watchers.remove();
      if (watcher.until <= now || (!hurried.isEmpty() && hurried.contains(watcher.group))) {
        watcher = new Watcher(watcher.seen, now, watcher.group, watcher.answer);
        toRead.add(row);
      }
      watchers.add(watcher);
    }
  }
}
