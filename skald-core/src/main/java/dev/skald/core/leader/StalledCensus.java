package dev.skald.core.leader;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.context.Context;
import dev.skald.core.metrics.Workload;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Counts a shard's stalled work by cause, by walking its list over and over, a page at a time. Its
 * figures are those of the last whole walk.
 */
final class StalledCensus {
  private static final Key FIRST = Key.of(Table.STALLED.key());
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
  private final Map<Cause, Workload.Stalled> stalledSoFar = new LinkedHashMap<>();
  private List<Workload.Stalled> stalled = List.of();
  private Key next = FIRST;
  private long dueAt = Long.MIN_VALUE;

  StalledCensus(Context context) {
    this.context = context;
  }

  boolean isDue() {
    return context.loop.millis() >= dueAt;
  }

  void countPage() {
    KeyPage page = context.rows.page(next, FIRST.endOfPrefix(), PAGE);
    page.keys().forEach(this::countStalled);
    boolean ended = page.next() == null;
    next = requireNonNullElse(page.next(), FIRST);
    dueAt = context.loop.millis() + (ended ? MILLIS_BETWEEN_WALKS : MILLIS_BETWEEN_PAGES);
    if (ended) {
      stalled = List.copyOf(stalledSoFar.values());
      stalledSoFar.clear();
    }
  }

  List<Workload.Stalled> stalled() {
    return stalled;
  }

  private void countStalled(Key key) {
    StalledWork.Item item = context.rows.require(key, StalledWork.Item::read);
    if (Reconciliation.isPutOff(item, context.restores.recovering())) {
      return;
    }
    String type = item.owner().type();
    String kind =
        Reconciliation.is(item) ? "reconcile" : item.kind().name().toLowerCase(Locale.ROOT);
    String service = item.kind() == StalledWork.Kind.CALL ? serviceOf(item) : "";
    Cause cause = new Cause(type, kind, service, generalize(item.reason()));
    if (stalledSoFar.size() >= MOST_CAUSES && !stalledSoFar.containsKey(cause)) {
      cause = new Cause(type, kind, service, "");
    }
    Workload.Stalled before = stalledSoFar.get(cause);
    long count = before == null ? 1 : before.count() + 1;
    long since = before == null ? item.since() : Math.min(before.since(), item.since());
    stalledSoFar.put(
        cause, new Workload.Stalled(type, kind, service, cause.reason(), count, since));
  }

  /** A stalled call's work is the key of its row, which starts with its service. */
  private static String serviceOf(StalledWork.Item call) {
    return new Key(call.work()).from(1).string();
  }

  private static String generalize(String reason) {
    int length = Math.min(reason.codePointCount(0, reason.length()), LONGEST_REASON);
    return PARTICULARS
        .matcher(reason.substring(0, reason.offsetByCodePoints(0, length)))
        .replaceAll("…");
  }
}
