package dev.skald.core.state;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells which half of a split each row belongs to, since both start with all of them. */
final class Ownership {
  /** Keys from {@code from} up to {@code to}, within one table. */
  record Stretch(Key from, Key to) {}

  /** Where a table's rows keep the hash that decides their shard. */
  private enum Clue {
    /** Nowhere: both halves keep the row. */
    NONE,
    /** Right after the table's byte. */
    PREFIX,
    /** As PREFIX, but the rows expire, so they need no removal. */
    EXPIRING_PREFIX,
    /** An address follows a due time. */
    TIMER,
    /** It follows a due time. */
    HASHED_TIMER,
    /** The value starts with an address. */
    VALUE,
    /** The table stays with the shard that holds hash 0. */
    FIRST_SHARD
  }

  private static final Clue[] CLUES = new Clue[256];

  static {
    for (Table table : Table.values()) {
      CLUES[table.id()] = clueOf(table);
    }
  }

  private final CommittedState committed;
  private final ShardSpec shard;

  Ownership(CommittedState committed, ShardSpec shard) {
    this.committed = committed;
    this.shard = shard;
  }

  /** It has no default, so that a new table can't be added without an answer. */
  private static Clue clueOf(Table table) {
    return switch (table) {
      case META,
          JOURNAL,
          JOURNAL_BRIDGE,
          REDACTION,
          CHANNEL,
          INBOX_MARK,
          SERVICE,
          PLACEMENT,
          SWEEP,
          PAUSE,
          SCHEDULES_PUT_OFF,
          LAST_BUILD,
          SECRET,
          SINK_MARK,
          RESTORES,
          MIGRATION,
          HISTORY,
          INDEX_FILL,
          INDEX_COVERAGE,
          BACKUP ->
          Clue.NONE;
      case CLIENT_KEY, SAGA -> Clue.EXPIRING_PREFIX;
      case OBJECT,
          COLLECTION,
          SCHEDULE,
          STEP_KEY,
          USED_NAME,
          WEBHOOK_EVENT,
          SAGA_INPUT,
          SAGA_DETAIL,
          OUTBOX,
          PARKED_QUEUE,
          PARKED_EVENT,
          STALLED,
          REFUSED_MESSAGE,
          PERMITS,
          INDEX_ENTRY,
          INDEX_TOTAL,
          INDEX_POSTED,
          QUARANTINE ->
          Clue.PREFIX;
      case SCHEDULE_TIMER -> Clue.HASHED_TIMER;
      case SAGA_TIMER, PARKED_TIMER, INDEX_TIMER, PURGE, REFUSAL_ERASURE, SPENT_PAGES -> Clue.TIMER;
      case CALL -> Clue.VALUE;
      case DIRECTORY, BUILDS -> Clue.FIRST_SHARD;
    };
  }

  /** Whether the row belongs to another shard. One that is not yet committed never does. */
  boolean isForeign(Key key) {
    return switch (CLUES[key.bytes()[0] & 0xFF]) {
      case NONE -> false;
      case PREFIX, EXPIRING_PREFIX -> !shard.holds(key.from(1).i32());
      case TIMER -> !shard.holds(Address.read(key.from(1 + Long.BYTES)).hash());
      case HASHED_TIMER -> !shard.holds(key.from(1 + Long.BYTES).i32());
      case VALUE -> {
        Input value = committed.get(key);
        yield value != null && !shard.holds(Address.read(value).hash());
      }
      case FIRST_SHARD -> !shard.holds(0);
    };
  }

  /** The part of a range in which this shard's rows can be. It may end before it starts. */
  Stretch clip(Key from, Key to) {
    Clue clue = CLUES[from.table()];
    if (clue != Clue.PREFIX && clue != Clue.EXPIRING_PREFIX) {
      return new Stretch(from, to);
    }
    Key first = Key.of(new Output(Table.OWNER_AT).u8(from.table()).i32(shard.id()));
    Key end = Key.of(new Output(Table.OWNER_AT).u8(from.table()).i32(shard.end()));
    return new Stretch(from.compareTo(first) < 0 ? first : from, to.compareTo(end) > 0 ? end : to);
  }

  /** Where foreign rows that won't expire may be, in key order. */
  List<Stretch> suspects() {
    List<Stretch> stretches = new ArrayList<>();
    for (Table table : Table.values()) {
      Key start = Key.of(table.key());
      switch (clueOf(table)) {
        case NONE, EXPIRING_PREFIX -> {}
        case PREFIX -> {
          if (shard.id() > 0) {
            stretches.add(new Stretch(start, Key.of(table.key().i32(shard.id()))));
          }
          if (shard.end() < Topology.HASHES) {
            stretches.add(new Stretch(Key.of(table.key().i32(shard.end())), start.endOfPrefix()));
          }
        }
        case TIMER, HASHED_TIMER, VALUE, FIRST_SHARD ->
            stretches.add(new Stretch(start, start.endOfPrefix()));
      }
    }
    stretches.sort(Comparator.comparing(Stretch::from)); // Tables are not declared in order of id.
    return stretches;
  }
}
