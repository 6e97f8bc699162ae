package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.PageTimer;
import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's journal in the order in which it was written, and picks out the entries of one
 * type of object or saga. It stores nothing for a reader, who keeps its own place, in a {@link
 * FeedCursor}.
 */
public final class ChangeFeed {
  /**
   * A page stops at the end of the batch in which it reaches one of these, or its reader's limit.
   */
  private static final int BATCHES_EXAMINED = 256;

  private static final int BYTES_EXAMINED = 512 << 10;

  /**
   * It stops within a batch once it has shown this much, or its time has run out. Entries are shown
   * in this build's form, so what is stored bounds neither.
   */
  private static final int BYTES_SHOWN = 4 << 20;

  /** One entry of the feed. */
  public static final class Change {
    private final Address owner;
    private final StoredEntry stored;

    private final boolean withStates;

    private Change(Address owner, StoredEntry stored, boolean withStates) {
      this.withStates = withStates;
      this.owner = owner;
      this.stored = stored;
    }

    public Address owner() {
      return owner;
    }

    public @Nullable Input sealedState() {
      return stored.sealedState();
    }

    /** Whether it left a state that its reader expects, under a build that recorded none. */
    public boolean lacksState() {
      if (!withStates || stored.sealedState() != null) {
        return false;
      }
      Entry.Verdict outcome = stored.entry().outcome();
      return outcome == Entry.Verdict.APPLIED || outcome == Entry.Verdict.UNDONE;
    }

    /** Adds the fields of its journal entry. */
    public JsonObject describe(JsonObject json) {
      return stored.describe(json);
    }
  }

  /** Makes what a reader sees of a change. */
  public interface View {
    JsonObject of(Change change) throws Failure;

    /** Whether this build adds states to the type's entries. */
    default boolean hasStates(String type) {
      return false;
    }

    /** The time that the reader sees on it, and so may begin at. */
    default long timeOf(Change change) {
      return change.stored.time();
    }
  }

  private final BatchContext context;
  private final Journal journal;
  private final long history;

  /** {@code history} changes at each restore. */
  public ChangeFeed(BatchContext context, Journal journal, long history) {
    this.history = history;
    this.context = context;
    this.journal = journal;
  }

  /** {@code retention} is how long the type's entries are kept. */
  public Response page(String type, Duration retention, String cursorText, int limit, View view)
      throws Failure {
    FeedCursor asked = decode(cursorText);
    FeedCursor cursor = place(type, retention, asked);
    // The entries still unread may have been written under any retention since the cursor's.
    long kept =
        Math.min(
            Math.min(retention.toMillis(), cursor.retentionMillis()),
            journal.provenance.shortestRetentionMillis(type, cursor.batch()));
    check(cursor, kept);
    int end = Math.min(cursor.to(), context.shard.end());
    long open = context.rows.batch();
    boolean starting = cursor.batch() == FeedCursor.NOW;
    long batch = starting ? open : cursor.batch();
    long stop = asked.batch() == FeedCursor.NOW ? batch : Math.min(open, batch + BATCHES_EXAMINED);
    Page page = new Page(type, cursor, end, view);
    while (batch < stop && page.takesAnotherBatch(limit) && page.read(batch)) {
      batch++;
    }
    boolean nothingUnread =
        batch == open
            && page.retentions.stream().allMatch(each -> journal.load(each, open) == null);
    long time = nothingUnread ? context.passed() : page.time;

    long unreadKept = batch < open ? kept : retention.toMillis();
    long mark = journal.provenance.markBefore(firstUntouched(batch, page.within));
    int era = context.lastLed.era();
    List<String> next = new ArrayList<>();
    next.add(
        new FeedCursor(
                cursor.from(),
                end,
                batch,
                page.within,
                time,
                unreadKept,
                history,
                mark,
                page.since,
                page.withStates && context.rows.writes(Format.V7),
                context.rows.writes(Format.V7) ? era : FeedCursor.NO_ERA)
            .encode());
    if (end < cursor.to()) { // The shard has split, and the upper half needs a cursor of its own.
      next.add(asked.startingAt(end).encode());
    }
    JsonObject answer =
        new JsonObject()
            .array("entries", page.entries)
            .json("next", Json.write(next))
            .json("caughtUp", Json.write(batch == open && next.size() == 1));
    // The cursor is sound, but a reader that has gone back to it may have read further before.
    if (asked.era() != FeedCursor.NO_ERA && asked.era() < era) {
      answer.json("afterLoss", Json.write(true));
    }
    return Response.ok(answer.toBytes());
  }

  private static long firstUntouched(long batch, long within) {
    return within == 0 ? batch : batch + 1;
  }

  /** The entries of one answer, and how far they take a cursor. */
  private final class Page {
    final List<JsonObject> entries = new ArrayList<>();
    final List<Integer> retentions = journal.retentionsInUse();
    final boolean withStates;
    long within;
    long time;
    long since;

    private final String type;
    private final int from;
    private final int end;
    private final View view;
    private final PageTimer timer = new PageTimer(context.loop);

    /**
     * A fast clock may have dated unmarked entries ahead, so they say nothing of later ones' age.
     */
    private final long firstTrulyDated = journal.provenance.firstMarkedBatch();

    private int examinedBytes;
    private int shownBytes;

    Page(String type, FeedCursor cursor, int end, View view) {
      this.type = type;
      this.end = end;
      this.view = view;
      from = cursor.from();
      withStates = cursor.withStates() || view.hasStates(type);
      since = cursor.since();
      boolean starting = cursor.batch() == FeedCursor.NOW;
      within = starting ? 0 : cursor.within();
      time = starting ? context.passed() : cursor.time();
    }

    boolean takesAnotherBatch(int limit) {
      return entries.size() < limit && examinedBytes < BYTES_EXAMINED && !isFull();
    }

    private boolean isFull() {
      return shownBytes >= BYTES_SHOWN || timer.ranOut();
    }

    /** Reads on in that batch, and says whether it has come to its end. */
    boolean read(long batch) throws Failure {
      long latest = time;
      long ofType = 0;
      for (int seconds : retentions) {
        Block block = journal.load(seconds, batch);
        if (block == null) {
          continue;
        }
        examinedBytes += block.weight();
        for (int offset = block.start(); offset < block.weight(); ) {
          StoredEntry stored = block.read(offset);
          offset = stored.end();
          latest = Math.max(latest, Math.min(stored.time(), context.passed()));
          Address object = stored.object();
          if (object != null && object.type().equals(type) && ++ofType > within) {
            if (!take(object, stored)) {
              return false;
            }
            within = ofType;
          }
        }
      }
      within = 0;
      time = batch >= firstTrulyDated ? latest : time;
      return true;
    }

    /** Gives false if the entry must be left for the next page. */
    private boolean take(Address object, StoredEntry stored) throws Failure {
      if (object.hash() < from || object.hash() >= end) {
        return true;
      }
      Change change = new Change(object, stored, withStates);
      if (since != 0 && view.timeOf(change) < since) {
        return true;
      }
      if (!context.rows.writes(Format.V7)) {
        requireRoomForWholeBatch();
      } else if (!entries.isEmpty() && isFull()) {
        return false;
      }
      since = 0; // An object's later entries must follow, however they are dated.
      entries.add(view.of(change));
      shownBytes += entries.getLast().size();
      return true;
    }

    /** A node of format 6 could not read a cursor that lies within a batch. */
    private void requireRoomForWholeBatch() throws Failure {
      if (shownBytes > AnswerGuard.MAX_VALUE_BYTES) {
        throw Failure.duringDeploy(
            "the feed's next entries are so large that they must wait until every node has been upgraded");
      }
    }
  }

  /** Gives a cursor that only names a time its batch, and any other cursor unchanged. */
  public FeedCursor place(String type, Duration retention, FeedCursor cursor) throws Failure {
    if (cursor.batch() != FeedCursor.NOW || cursor.since() == 0) {
      return cursor;
    }
    TimeSearch search = new TimeSearch(context, journal);
    long early = search.lastBatchBefore(cursor.since());
    long leadership = journal.provenance.startOfLeadership(early);
    long kept =
        Math.min(
            retention.toMillis(), journal.provenance.shortestRetentionMillis(type, leadership));
    if (context.passed() - cursor.since() >= kept) {
      throw new Failure(
          ResultCode.GONE,
          "entries from that time may have expired; the feed is whole only after "
              + Instant.ofEpochMilli(context.passed() - kept));
    }
    long batch = search.firstBatchAfter(early);
    long time = Math.min(cursor.since(), context.passed());
    long mark = journal.provenance.markBefore(batch);
    return new FeedCursor(
        cursor.from(),
        cursor.to(),
        batch,
        0,
        time,
        kept,
        history,
        mark,
        cursor.since(),
        cursor.withStates(),
        cursor.era());
  }

  public static FeedCursor decode(String text) throws Failure {
    try {
      return FeedCursor.decode(text);
    } catch (MalformedException notOurs) {
      throw new Failure(ResultCode.INVALID, "the cursor is not one of this feed's");
    }
  }

  /** A reader must be told if it may have missed anything, or holds what the shard has lost. */
  private void check(FeedCursor cursor, long keptMillis) throws Failure {
    if (cursor.batch() == FeedCursor.NOW) {
      return;
    }
    if (cursor.history() != history) {
      throw new Failure(ResultCode.GONE, "the cursor is from before a restore; export again");
    }
    if (context.passed() - cursor.time() >= keptMillis) {
      throw new Failure(
          ResultCode.GONE, "the entries after this cursor may have expired; export again");
    }
    long untouched = firstUntouched(cursor.batch(), cursor.within());
    if (untouched > context.rows.batch()
        || cursor.mark() != journal.provenance.markBefore(untouched)) {
      throw new Failure(
          ResultCode.GONE,
          "the cursor has read changes that this cluster does not have, as after assume-lost;"
              + " export again");
    }
  }
}
