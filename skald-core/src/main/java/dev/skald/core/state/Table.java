package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.util.List;

/** Every kind of row, by the first byte of its key. These numbers are part of the stored format. */
public enum Table {
  /** The last batch's number and time, and then the records of each kind of {@link Resident}. */
  META(0),
  /** One batch's journal entries, by retention and batch number. */
  JOURNAL(Store.JOURNAL_TABLE),
  /**
   * The answer to a client's call, by object and idempotency key. Also the answer to an operator's
   * command. All expire. Since format 6 calls' are {@linkplain Rows#append appended}.
   */
  CLIENT_KEY(Store.APPENDED_TABLE),
  /** A saga's progress or, until it expires, its outcome. */
  SAGA(Store.LAST_EXPIRING_TABLE),
  /** An object's state. */
  OBJECT(4),
  /** An entry of an object's keyed collection. */
  COLLECTION(5),
  /** When an object's schedule is due, by its name. */
  SCHEDULE(6),
  /** Schedules by due time. */
  SCHEDULE_TIMER(7),
  /** The latest times to which groups of objects have had schedules put off. Since format 6. */
  SCHEDULES_PUT_OFF(100),
  /** What a step did to an object, or the fence that stops it. Freed by the saga's release. */
  STEP_KEY(8),
  /** A running saga's input. */
  SAGA_INPUT(9),
  /** A running saga's signal, or the message and result of one of its branches. */
  SAGA_DETAIL(10),
  /** Running sagas by their next deadline or retry. */
  SAGA_TIMER(11),
  /** An outgoing channel's numbers, in formats 1 to 3. */
  CHANNEL(12),
  /** An unconfirmed parcel that has spilled, by source shard first. */
  OUTBOX(13),
  /** An incoming channel's high-water mark, in formats 1 to 3. */
  INBOX_MARK(14),
  /** An unsettled call to a service, by due time. */
  CALL(15),
  /** A service's normal rate, and its count of unsettled calls. */
  SERVICE(16),
  /** One sender's parked events at one object. */
  PARKED_QUEUE(17),
  /** One parked event. */
  PARKED_EVENT(18),
  /** Parked queues by their next try. */
  PARKED_TIMER(19),
  /** Work that keeps failing, with the cause. */
  STALLED(20),
  /** An object or saga whose code never returned. */
  QUARANTINE(21),
  /** A deleted object whose collections and schedules are still to be removed. */
  PURGE(22),
  /** The shard's own range and replicas. */
  PLACEMENT(23),
  /** The cluster's nodes and shards, in the shard that holds the directory. */
  DIRECTORY(24),
  /** How far the removal of the other half's rows has got, after a split. */
  SWEEP(25),
  /** A message that its receiver refused, kept for an operator. */
  REFUSED_MESSAGE(28),
  /** The builds that nodes run, in the shard that holds the directory. */
  BUILDS(30),
  /**
   * The build that last went through the shard's stalled work and running sagas, and how all builds
   * have placed keys. Also the {@link FormerRanges} of keys that the shard has had.
   */
  LAST_BUILD(31),
  /** The latest cut, the retention, the secret behind cursors, and who wrote the journal. */
  BACKUP(32),
  /** A handler that the shard does not run for any key. */
  PAUSE(35),
  /** A journal whose entries are still to be blanked. */
  REDACTION(37),
  /** The entries of an owner's journal that outlast later ones. Since format 7. */
  JOURNAL_BRIDGE(110),
  /** A deleted object or a purged saga whose refused messages are still to be erased. */
  REFUSAL_ERASURE(38),
  /** An ended saga whose wide stages are still to be removed. Since format 5. */
  SPENT_PAGES(53),
  /** The secret behind the shard's calls' keys and used names. */
  SECRET(60),
  /** The hash of a saga's id, a call's name or a passed-over signal, which is spent for ever. */
  USED_NAME(61),
  /** The latest round of offers of a webhook's event, or the verdict on one offer. */
  WEBHOOK_EVENT(95),
  /** How far a sink has got in a partition, in one of its lists. Since format 7. */
  SINK_MARK(101),
  /** The times that the shard was restored, and how far it has recovered. */
  RESTORES(62),
  /** How far the migration from an earlier format has got. */
  MIGRATION(39),
  /** When the shard, or one that sends to it, may have lost commits with a node. */
  HISTORY(68),
  /** The permits that a node holds for a service with declared limits. */
  PERMITS(75),
  /** An index's entry: a term, and the key of an object or a saga that has it. */
  INDEX_ENTRY(80),
  /** The terms that an object or a saga has posted. */
  INDEX_POSTED(81),
  /** Indexed sagas by their expiry, and owners that could not be read by their next try. */
  INDEX_TIMER(82),
  /** The indexes that the shard's owners are in, and how far the filling of new ones has got. */
  INDEX_FILL(83),
  /** The hashes from which the shard has had all of an index's entries. */
  INDEX_COVERAGE(84),
  /** The count and the sum of a term's entries at one hash. */
  INDEX_TOTAL(85);

  /** Where the address starts in a key made by {@link #key(Address)}. */
  public static final int OWNER_AT = 5;

  /** The queues whose rows that are due at time 0 stand for deleted data that is still stored. */
  public static final List<Table> REMOVALS =
      List.of(PURGE, REDACTION, REFUSAL_ERASURE, SPENT_PAGES);

  private final int id;

  Table(int id) {
    this.id = id;
  }

  public int id() {
    return id;
  }

  /** Starts a key. */
  public Output key() {
    return key(48);
  }

  /** Starts a key that need not be copied if it comes to exactly that length. */
  public Output key(int length) {
    return new Output(length).u8(id);
  }

  /** Starts the key of a row that belongs to one object or saga, and so sorts by its hash. */
  public Output key(Address owner) {
    return owner.writeTo(key(OWNER_AT + owner.size()).i32(owner.hash()));
  }
}
