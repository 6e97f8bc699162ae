package dev.skald.core.leader;

import dev.skald.core.call.CallNeeds;
import dev.skald.core.call.Calls;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.object.StoredWork;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.saga.SagaNeeds;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Counts the handlers, actions and plans that a shard's stored work refers to, a page of rows at a
 * time. A cursor is the shard's id and a row's key. After a split, some rows may be counted twice.
 */
public final class CodeCensus {
  private static final int ROWS_PER_PAGE = 1000;

  private static final Key FIRST = Key.of(Table.META.key());

  /** In order of id. */
  private static final List<Table> TABLES =
      List.of(
          Table.SCHEDULE_TIMER,
          Table.STEP_KEY,
          Table.SAGA_INPUT,
          Table.CALL,
          Table.PARKED_EVENT,
          Table.REFUSED_MESSAGE);

  private final Context context;
  private final Calls calls;
  private final SagaEngine sagas;
  private final ObjectEngine objects;
  private final Outbox outbox;

  CodeCensus(Context context, Calls calls, SagaEngine sagas, ObjectEngine objects, Outbox outbox) {
    this.context = context;
    this.calls = calls;
    this.sagas = sagas;
    this.objects = objects;
    this.outbox = outbox;
  }

  /** Reads all of a store that no leader runs. */
  public static void forEach(Rows rows, Consumer<String> needed) {
    SagaNeeds.ofResident(rows, needed);
    Outbox.forEachResident(rows, message -> StoredWork.partsNeeded(message, needed));
    CallNeeds.ofResident(rows, needed);
    StoredWork.residentNeeds(rows, needed);
    for (Table table : Stream.concat(TABLES.stream(), Stream.of(Table.OUTBOX)).toList()) {
      Key start = Key.of(table.key());
      for (Key from = start; from != null; ) {
        KeyPage page = rows.page(from, start.endOfPrefix(), ROWS_PER_PAGE);
        page.keys().forEach(key -> visit(rows, table, key, needed));
        from = page.next();
      }
    }
  }

  Response page(String cursor) throws Failure {
    Key from = keyIn(cursor);
    Map<String, Integer> counts = new TreeMap<>();
    byte[] next = Cursors.before(context.shard.end());
    Consumer<String> needed = part -> counts.merge(part, 1, Integer::sum);
    // Until the parts that are leaving may no longer be used, messages for them keep coming.
    if (from.equals(FIRST)
        && context.agreement().staying() != null
        && !outbox.forEachUnconfirmed(message -> StoredWork.partsNeeded(message, needed))) {
      needed.accept("whatever a backlog of messages is for");
    }
    int left = ROWS_PER_PAGE;
    for (Table table : tablesToRead()) {
      Key start = Key.of(table.key());
      Key end = start.endOfPrefix();
      if (from.compareTo(end) >= 0) {
        continue;
      }
      if (table == Table.STEP_KEY && from.compareTo(start) <= 0) {
        objects.residentNeeds(needed);
      }
      if (table == Table.CALL && from.compareTo(start) <= 0) {
        calls.residentNeeds(needed);
      }
      KeyPage.Source source =
          table == Table.SAGA_INPUT || table == Table.SAGA
              ? sagas.counts()::page
              : context.rows::page;
      KeyPage page = source.page(from.compareTo(start) > 0 ? from : start, end, left);
      page.keys().forEach(key -> visitAsLeader(table, key, needed));
      left -= page.keys().size();
      if (page.next() != null) {
        next = new Output(64).i32(context.shard.id()).raw(page.next().bytes()).toBytes();
        break;
      }
    }
    List<JsonObject> parts = new ArrayList<>();
    counts.forEach((part, n) -> parts.add(new JsonObject().text("part", part).number("count", n)));
    return Response.ok(Cursors.page("needs", parts, next));
  }

  /** Ended sagas are many, so they are read only for a build that may strand their indexes. */
  private List<Table> tablesToRead() {
    return sagas.indexed().mayLoseReader()
        ? Stream.concat(Stream.of(Table.SAGA), TABLES.stream()).toList()
        : TABLES;
  }

  private static Key keyIn(String cursor) throws Failure {
    try {
      byte[] place = Cursors.decode(cursor);
      return place.length <= Integer.BYTES
          ? FIRST
          : new Key(Arrays.copyOfRange(place, Integer.BYTES, place.length));
    } catch (MalformedException notOurs) {
      throw new Failure(ResultCode.INVALID, "the cursor is not one of this list's");
    }
  }

  private void visitAsLeader(Table table, Key key, Consumer<String> needed) {
    if (table == Table.SAGA_INPUT) {
      sagas.partsNeeded(Address.read(key.from(Table.OWNER_AT)), needed);
    } else if (table == Table.SAGA) {
      sagas.indexed().readerNeeded(Address.read(key.from(Table.OWNER_AT)), needed);
    } else {
      visit(context.rows, table, key, needed);
    }
  }

  private static void visit(Rows rows, Table table, Key key, Consumer<String> needed) {
    switch (table) {
      case SAGA_INPUT -> SagaNeeds.ofSpilled(rows, Address.read(key.from(Table.OWNER_AT)), needed);
      case CALL -> CallNeeds.ofRow(rows, key, needed);
      case OUTBOX ->
          Outbox.forEachStored(rows, key, message -> StoredWork.partsNeeded(message, needed));
      default -> StoredWork.partsNeeded(rows, table, key, needed);
    }
  }
}
