package dev.skald.core.index;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a shard when an index is new, or when another build leads it that may file some
 * owner otherwise, as the index's seal tells. It first takes back the entries of every index that
 * has not been kept whole. It then works out each owner's terms, and posts those that differ. Every
 * shard is told which indexes are checked here, before the first of those messages and after the
 * last.
 *
 * <p>An owner whose terms can't be told holds up the indexes that need them, and no others.
 */
final class Fill {
  private static final int PAGE = 64;

  /** More than the depth of any cluster's history. */
  private static final int DEPTHS = 1 << 16;

  private static final long RETRY_MILLIS = 1000;
  private static final Key KEY = Key.of(Table.INDEX_FILL.key());
  private static final Key FIRST = Key.of(Table.INDEX_POSTED.key());

  /** In the order in which it goes through them. */
  private static final List<Table> TABLES =
      List.of(Table.INDEX_POSTED, Table.OBJECT, Table.SAGA, Table.INDEX_ENTRY);

  private final Context context;
  private final Outbox outbox;
  private final Postings postings;
  private final Entries entries;
  private final Coverage coverage;
  private final KeyPage.Source sagas;
  private final Function<Address, List<IndexModel>> refresh;

  /** The ids of this build's indexes. */
  private final List<Long> declared;

  private FillState state;

  /** The owner that holds up each index. While there is one, the stored cursor stays behind it. */
  private final Map<Long, Address> heldUp = new TreeMap<>();

  /** The next row to look at for the other indexes, or null if they are done. */
  private @Nullable Key cursor;

  /** When to try those owners again. */
  private long retryAt;

  /**
   * {@code refresh} posts an owner's terms, and gives the indexes whose terms it could not tell.
   */
  Fill(
      Context context,
      Outbox outbox,
      Postings postings,
      Entries entries,
      Coverage coverage,
      KeyPage.Source sagas,
      Function<Address, List<IndexModel>> refresh) {
    this.context = context;
    this.outbox = outbox;
    this.postings = postings;
    this.entries = entries;
    this.coverage = coverage;
    this.sagas = sagas;
    this.refresh = refresh;
    declared = List.copyOf(seals().keySet());
    state = requireNonNullElse(context.rows.get(KEY, FillState::read), FillState.UNUSED);
    cursor = state.cursor();
    postings.fill = state;
    // This must commit no later than this build's first turn.
    if (!state.kept().equals(declared)
        || (!declared.isEmpty() && state.stamp() != context.catalog.indexStamp())) {
      begin();
    }
  }

  /** The seals of this build's indexes, by their ids. */
  private SortedMap<Long, Long> seals() {
    SortedMap<Long, Long> seals = new TreeMap<>();
    for (IndexModel index : context.catalog.indexes()) {
      seals.put(index.id(), index.seal());
    }
    return seals;
  }

  void tick() {
    if (!declared.isEmpty() && state.history() != history()) {
      begin();
    }
  }

  /**
   * Numbers the cluster's history, so that entries with a lower number can be swept. A restore
   * takes the depth back to 0, so a shard that sees it fall goes on from the next multiple of
   * {@link #DEPTHS}. One that was backed up before it had heard of the loss follows the others.
   */
  int history() {
    int depth = context.env.clusterMap().history().depth();
    int own = state.history() / DEPTHS + (depth < state.history() % DEPTHS ? 1 : 0);
    return Math.max(own, coverage.latestHistory() / DEPTHS) * DEPTHS + depth;
  }

  private void begin() {
    heldUp.clear();
    save(state.begin(history(), context.catalog.indexStamp(), seals(), FIRST));
    cursor = state.cursor();
  }

  /** The next build must check that index, since its code may read some owner otherwise. */
  void unseal(IndexModel index) {
    if (state.seals().contains(index.seal())) {
      save(state.withSeals(state.seals().stream().filter(seal -> seal != index.seal()).toList()));
    }
  }

  /** Withdraws that type's indexes, until all its owners have been gone through again. */
  void doubt(String type) {
    List<Long> others = new ArrayList<>(state.checked());
    context.catalog.indexesOf(type).forEach(index -> others.remove((Long) index.id()));
    heldUp.clear();
    cursor = FIRST;
    save(state.with(state.whole(), others, FIRST));
  }

  boolean isChecked(long index) {
    return state.checked().contains(index);
  }

  /** When it can next go on, or the end of time. */
  long nextDue() {
    return cursor != null ? 0 : heldUp.isEmpty() ? Long.MAX_VALUE : retryAt;
  }

  /** Looks at up to a page of rows, or at the owners that hold it up. */
  void advance() {
    if (cursor == null) {
      retry();
    } else {
      cursor = visitPage(cursor);
      saveProgress();
    }
    retryAt = context.passed() + RETRY_MILLIS;
  }

  private void retry() {
    if (heldUp.entrySet().stream()
        .anyMatch(
            held ->
                refresh.apply(held.getValue()).stream()
                    .noneMatch(index -> index.id() == held.getKey()))) {
      heldUp.clear();
      cursor = state.cursor();
    }
  }

  private void saveProgress() {
    Key stored = heldUp.isEmpty() ? cursor : state.cursor();
    if (cursor != null) {
      save(state.with(state.whole(), state.checked(), stored));
      return;
    }
    List<Long> checked = declared.stream().filter(id -> !heldUp.containsKey(id)).toList();
    List<Long> whole =
        declared.stream().filter(id -> checked.contains(id) || state.whole().contains(id)).toList();
    save(state.with(whole, checked, stored));
  }

  /** Gives the row to go on from. */
  private @Nullable Key visitPage(Key from) {
    Table table = tableOf(from);
    if (!needsVisit(table)) {
      return startAfter(table);
    }
    Key end = Key.of(table.key()).endOfPrefix();
    KeyPage page =
        table == Table.SAGA ? sagas.page(from, end, PAGE) : context.rows.page(from, end, PAGE);
    for (Key key : page.keys()) {
      visit(table, key);
      if (!context.hasRoom()) {
        return key.next();
      }
    }
    return page.next() != null ? page.next() : startAfter(table);
  }

  private void visit(Table table, Key key) {
    if (table == Table.INDEX_ENTRY) {
      entries.sweep(key, state.history());
      return;
    }
    Address owner = Address.read(key.from(Table.OWNER_AT));
    if (table == Table.INDEX_POSTED) {
      postings.prepareFill(owner, state.whole());
    } else if (anyPending(index -> index.type().equals(owner.type()))) {
      for (IndexModel index : refresh.apply(owner)) {
        if (isPending(index)) {
          heldUp.put(index.id(), owner);
        }
      }
    }
  }

  private static Table tableOf(Key key) {
    return TABLES.stream().filter(table -> table.id() == key.bytes()[0]).findAny().orElseThrow();
  }

  private @Nullable Key startAfter(Table table) {
    return TABLES.stream()
        .skip(TABLES.indexOf(table) + 1L)
        .filter(this::needsVisit)
        .findFirst()
        .map(next -> Key.of(next.key()))
        .orElse(null);
  }

  private boolean needsVisit(Table table) {
    return switch (table) {
      case INDEX_POSTED -> true;
      case OBJECT -> anyPending(index -> !index.findsSagas());
      case SAGA -> anyPending(IndexModel::findsSagas);
      default -> state.history() > 0;
    };
  }

  private boolean anyPending(Predicate<IndexModel> which) {
    return context.catalog.indexes().stream()
        .anyMatch(index -> which.test(index) && isPending(index));
  }

  private boolean isPending(IndexModel index) {
    return declared.contains(index.id())
        && !isChecked(index.id())
        && !heldUp.containsKey(index.id());
  }

  private void save(FillState next) {
    if (!next.checked().equals(state.checked())) {
      outbox.postToAll(
          hash ->
              new Envelope.IndexCoverage(
                  hash, context.shard.id(), context.shard.end(), next.history(), next.checked()));
    }
    state = next;
    postings.fill = next;
    if (next.kept().isEmpty() && next.cursor() == null) {
      context.rows.delete(KEY);
    } else {
      context.rows.put(KEY, next);
    }
  }
}
