package dev.skald.core.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a shard whenever its leader has other indexes than the last had. It first takes back
 * the entries of every index that has not been kept whole, and then posts those of the new ones.
 * Every shard is told which indexes are whole here, before the first of those messages and after
 * the last.
 */
final class Fill {
  private static final int PAGE = 64;
  private static final long RETRY_MILLIS = 1000;
  private static final Key KEY = Key.of(Table.INDEX_FILL.key());

  /** In the order in which it goes through them. */
  private static final List<Table> TABLES =
      List.of(Table.INDEX_POSTED, Table.OBJECT, Table.SAGA, Table.INDEX_ENTRY);

  /**
   * Both halves of a split go on from it.
   *
   * @param history the depth of the cluster's history. In a new one, entries may have been lost.
   * @param kept the indexes that turns keep up to date
   * @param whole those of them for which every entry has been posted
   * @param cursor the next row to look at, or null at the end
   */
  private record State(int history, List<Long> kept, List<Long> whole, @Nullable Key cursor)
      implements Row {
    static final State UNUSED = new State(0, List.of(), List.of(), null);

    static State read(Input in) {
      return new State(
          in.varint(),
          in.list(Input::i64),
          in.list(Input::i64),
          in.bool() ? new Key(in.bytes()) : null);
    }

    @Override
    public void writeTo(Output out) {
      out.varint(history).varint(kept.size());
      kept.forEach(out::i64);
      out.varint(whole.size());
      whole.forEach(out::i64);
      out.bool(cursor != null);
      if (cursor != null) {
        out.bytes(cursor.bytes());
      }
    }
  }

  private final Context context;
  private final Outbox outbox;
  private final Postings postings;
  private final KeyPage.Source sagas;
  private final Predicate<Address> refresh;
  private final List<Long> declared;
  private State state;

  /** When to try again for an owner that could not be read, or 0. */
  private long retryAt;

  /** {@code refresh} posts an owner's terms, and says whether it could read them. */
  Fill(
      Context context,
      Outbox outbox,
      Postings postings,
      KeyPage.Source sagas,
      Predicate<Address> refresh) {
    this.context = context;
    this.outbox = outbox;
    this.postings = postings;
    this.sagas = sagas;
    this.refresh = refresh;
    declared = context.catalog.indexes().stream().map(IndexModel::id).sorted().toList();
    state = requireNonNullElse(context.rows.get(KEY, State::read), State.UNUSED);
    postings.history = state.history();
    // This must commit no later than the first turn that passes over an index.
    if (!state.kept().equals(declared)) {
      begin();
    }
  }

  void tick() {
    if (!declared.isEmpty() && state.history() != history()) {
      begin();
    }
  }

  int history() {
    return context.env.clusterMap().history().depth();
  }

  private void begin() {
    int history = history();
    List<Long> whole =
        state.history() == history
            ? state.whole().stream().filter(declared::contains).toList()
            : List.of();
    postings.history = history;
    save(new State(history, declared, whole, Key.of(Table.INDEX_POSTED.key())));
  }

  boolean isWhole(long index) {
    return state.whole().contains(index);
  }

  /** When it can next go on, or the end of time. */
  long nextDue() {
    return state.cursor() == null ? Long.MAX_VALUE : retryAt;
  }

  /** Looks at up to a page of rows. */
  void advance() {
    Key from = requireNonNull(state.cursor());
    Table table = tableOf(from);
    Key end = Key.of(table.key()).endOfPrefix();
    KeyPage page =
        table == Table.SAGA ? sagas.page(from, end, PAGE) : context.rows.page(from, end, PAGE);
    Key next = page.next() != null ? page.next() : startAfter(table);
    for (Key key : page.keys()) {
      if (!visit(table, key)) {
        retryAt = context.passed() + RETRY_MILLIS;
        next = key;
        break;
      } else if (!context.hasRoom()) {
        next = key.next();
        break;
      }
    }
    save(new State(state.history(), declared, next == null ? declared : state.whole(), next));
  }

  private boolean visit(Table table, Key key) {
    if (table == Table.INDEX_ENTRY) {
      // Its owner may have forgotten it. If not, it has been posted again, or will be.
      if (new Input(context.rows.require(key, Row.Raw::read).bytes()).varint() < state.history()) {
        context.rows.delete(key);
      }
      return true;
    }
    Address owner = Address.read(key.from(Table.OWNER_AT));
    if (table == Table.INDEX_POSTED) {
      postings.prepareFill(owner, state.whole(), declared);
      return true;
    }
    return !anyNew(index -> index.type().equals(owner.type())) || refresh.test(owner);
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
      case OBJECT -> anyNew(index -> !index.findsSagas());
      case SAGA -> anyNew(IndexModel::findsSagas);
      default -> state.history() > 0;
    };
  }

  private boolean anyNew(Predicate<IndexModel> which) {
    return context.catalog.indexes().stream()
        .anyMatch(index -> which.test(index) && !isWhole(index.id()));
  }

  private void save(State next) {
    if (!next.whole().equals(state.whole())) {
      outbox.postToAll(
          hash ->
              new Envelope.IndexCoverage(
                  hash, context.shard.id(), context.shard.end(), next.history(), next.whole()));
    }
    state = next;
    if (next.kept().isEmpty() && next.cursor() == null) {
      context.rows.delete(KEY);
    } else {
      context.rows.put(KEY, next);
    }
  }
}
