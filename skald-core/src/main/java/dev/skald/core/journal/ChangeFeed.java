package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.PageTimer;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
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
  /** A page stops at the end of the batch in which it reaches one of these, or any other limit. */
  private static final int BATCHES_EXAMINED = 256;

  private static final int BYTES_EXAMINED = 512 << 10;

  /** One entry of the feed. */
  public static final class Change {
    private final Address owner;
    private final StoredEntry stored;

    private Change(Address owner, StoredEntry stored) {
      this.owner = owner;
      this.stored = stored;
    }

    public Address owner() {
      return owner;
    }

    public @Nullable Input sealedState() {
      return stored.sealedState();
    }

    /** Adds the fields of its journal entry. */
    public JsonObject describe(JsonObject json) {
      return stored.describe(json);
    }
  }

  /** Makes what a reader sees of a change. */
  public interface View {
    JsonObject of(Change change) throws Failure;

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
    long time = starting ? context.passed() : cursor.time();

    // A fast clock may have dated unmarked entries ahead, so they say nothing of later ones' age.
    long firstTrulyDated = journal.provenance.firstMarkedBatch();

    List<Integer> retentions = journal.retentionsInUse();
    List<JsonObject> entries = new ArrayList<>();
    long stop = asked.batch() == FeedCursor.NOW ? batch : Math.min(open, batch + BATCHES_EXAMINED);
    long since = cursor.since();
    PageTimer timer = new PageTimer(context.loop);
    int bytes = 0;
    for (;
        batch < stop && entries.size() < limit && bytes < BYTES_EXAMINED && !timer.ranOut();
        batch++) {
      for (int seconds : retentions) {
        Block block = journal.load(seconds, batch);
        if (block == null) {
          continue;
        }
        bytes += block.weight();
        for (int offset = block.start(); offset < block.weight(); ) {
          StoredEntry stored = block.read(offset);
          offset = stored.end();
          if (batch >= firstTrulyDated) {
            time = Math.max(time, Math.min(stored.time(), context.passed()));
          }
          Address object = stored.object();
          if (object != null
              && object.hash() >= cursor.from()
              && object.hash() < end
              && object.type().equals(type)) {
            Change change = new Change(object, stored);
            if (since == 0 || view.timeOf(change) >= since) {
              since = 0; // An object's later entries must follow, however they are dated.
              entries.add(view.of(change));
            }
          }
        }
      }
    }
    if (batch == open && retentions.stream().allMatch(each -> journal.load(each, open) == null)) {
      time = context.passed();
    }

    long unreadKept = batch < open ? kept : retention.toMillis();
    long mark = journal.provenance.markBefore(batch);
    List<String> next = new ArrayList<>();
    next.add(
        new FeedCursor(cursor.from(), end, batch, time, unreadKept, history, mark, since).encode());
    if (end < cursor.to()) { // The shard has split, and the upper half needs a cursor of its own.
      next.add(asked.startingAt(end).encode());
    }
    return Response.ok(
        new JsonObject()
            .array("entries", entries)
            .json("next", Json.write(next))
            .json("caughtUp", Json.write(batch == open && next.size() == 1))
            .toBytes());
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
        cursor.from(), cursor.to(), batch, time, kept, history, mark, cursor.since());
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
    if (cursor.batch() > context.rows.batch()
        || cursor.mark() != journal.provenance.markBefore(cursor.batch())) {
      throw new Failure(
          ResultCode.GONE,
          "the cursor has read changes that this cluster does not have, as after assume-lost;"
              + " export again");
    }
  }
}
