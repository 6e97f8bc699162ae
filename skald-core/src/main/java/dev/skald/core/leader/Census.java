package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.context.Troubles;
import dev.skald.core.context.Workload;
import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Counts a shard's running sagas and stalled work, by walking their tables a page at a time in the
 * background. Counters would add writes to every saga, and could not be divided at a split. Its
 * figures are those of the last whole walk.
 */
final class Census {
  private static final int PAGE = 512;
  private static final long MILLIS_BETWEEN_PAGES = 100;
  private static final long MILLIS_BETWEEN_WALKS = 2000;
  private static final int MOST_CAUSES = 20;
  private static final int LONGEST_REASON = 200;

  /** What makes one cause look like many: a key after its type, an id or a long number. */
  private static final Pattern PARTICULARS =
      Pattern.compile(
          "(?<=\\w/)[^\\s:]++|\\b[\\w-]*\\d{4}[\\w-]*+|\\b(?=[a-f]*\\d)[\\da-f-]{12,}+");

  private record Cause(String type, String kind, String service, String reason) {}

  private final Context context;
  private final Walk sagaWalk = new Walk(Table.SAGA_INPUT, this::countSaga, this::endSagas);
  private final Walk stalledWalk = new Walk(Table.TROUBLE, this::countStalled, this::endStalled);
  private final Map<String, Long> sagasSoFar = new HashMap<>();
  private final Map<Cause, Workload.Stalled> stalledSoFar = new LinkedHashMap<>();
  private Map<String, Long> runningSagas = Map.of();
  private List<Workload.Stalled> stalled = List.of();

  Census(Context context) {
    this.context = context;
  }

  boolean isDue() {
    return stalledWalk.isDue() || sagaWalk.isDue();
  }

  /** Reads one page. */
  void advance() {
    (stalledWalk.isDue() ? stalledWalk : sagaWalk).advance();
  }

  Map<String, Long> runningSagas() {
    return runningSagas;
  }

  List<Workload.Stalled> stalled() {
    return stalled;
  }

  private void countSaga(Key key) {
    sagasSoFar.merge(Address.read(key.from(Table.OWNER_AT)).type(), 1L, Long::sum);
  }

  private void endSagas() {
    runningSagas = Map.copyOf(sagasSoFar);
    sagasSoFar.clear();
  }

  private void countStalled(Key key) {
    Troubles.Trouble trouble = context.rows.require(key, Troubles.Trouble::read);
    String type = trouble.owner().type();
    String kind = trouble.kind().name().toLowerCase(Locale.ROOT);
    String service = trouble.kind() == Troubles.Kind.CALL ? serviceOf(trouble) : "";
    Cause cause = new Cause(type, kind, service, generalize(trouble.reason()));
    if (stalledSoFar.size() >= MOST_CAUSES && !stalledSoFar.containsKey(cause)) {
      cause = new Cause(type, kind, service, "");
    }
    Workload.Stalled before = stalledSoFar.get(cause);
    long count = before == null ? 1 : before.count() + 1;
    long since = before == null ? trouble.since() : Math.min(before.since(), trouble.since());
    stalledSoFar.put(
        cause, new Workload.Stalled(type, kind, service, cause.reason(), count, since));
  }

  private void endStalled() {
    stalled = List.copyOf(stalledSoFar.values());
    stalledSoFar.clear();
  }

  /** A stalled call's work is the key of its row, which starts with its service. */
  private static String serviceOf(Troubles.Trouble call) {
    return new Key(call.work()).from(1).string();
  }

  private static String generalize(String reason) {
    int length = Math.min(reason.codePointCount(0, reason.length()), LONGEST_REASON);
    return PARTICULARS
        .matcher(reason.substring(0, reason.offsetByCodePoints(0, length)))
        .replaceAll("…");
  }

  /** Visits one table's keys over and over. */
  private final class Walk {
    private final Key start;
    private final Consumer<Key> visit;
    private final Runnable atEnd;
    private Key next;
    private long dueAt = Long.MIN_VALUE;

    Walk(Table table, Consumer<Key> visit, Runnable atEnd) {
      this.visit = visit;
      this.atEnd = atEnd;
      next = start = Key.of(table.key());
    }

    boolean isDue() {
      return context.loop.millis() >= dueAt;
    }

    void advance() {
      List<Key> keys = context.rows.keys(next, start.endOfPrefix(), PAGE);
      keys.forEach(visit);
      boolean ended = keys.size() < PAGE;
      next = ended ? start : keys.getLast().next();
      dueAt = context.loop.millis() + (ended ? MILLIS_BETWEEN_WALKS : MILLIS_BETWEEN_PAGES);
      if (ended) {
        atEnd.run();
      }
    }
  }
}
