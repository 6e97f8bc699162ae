package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes and pages through the journals of one shard. */
public final class Journal {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A page ends after this much of blocks, which may hold little but other owners' entries. */
  private static final int MAX_PAGE_BLOCK_BYTES = 64 << 20;

  /** How much one request reads in search of an entry. Its repeat goes on from there. */
  private static final int MAX_SEARCHED_BYTES = 8 << 20;

  private static final int MAX_BOOKMARKS = 4096;

  /** A search that has not been resumed for this long gives up its bookmark to another. */
  private static final long ABANDONED_MILLIS = 600_000;

  /** What reading a block costs at the least, in bytes. */
  private static final int BLOCK_COST = 2048;

  /** Names a search of one owner's journal. */
  private record Search(Address owner, List<?> sought) {}

  /** How far a long search has come, and until when on the loop's clock no other may oust it. */
  private record Bookmark(Head at, long neededUntil) {}

  /** Those that can be spared the soonest come first. */
  private final SequencedMap<Search, Bookmark> bookmarks = new LinkedHashMap<>();

  private final BatchContext context;
  private final List<Block> open = new ArrayList<>();
  private final PageCursors cursors;
  private final Redactor redactor;
  final Provenance provenance;
  final Bridges bridges;

  public Journal(BatchContext context) {
    this.context = context;
    cursors = new PageCursors(context);
    provenance = new Provenance(context);
    bridges = new Bridges(context.rows);
    redactor = new Redactor(context, this);
  }

  public Redactor redactor() {
    return redactor;
  }

  /** Call it when an object is deleted, so that its next journal does not lead to this one. */
  public void end(Address object) {
    bridges.of(object).forEach(target -> bridges.remove(object, target));
  }

  /** Adds a saga's entry after {@code head}, and returns the new head for the saga's row. */
  public Head append(Address saga, Head head, Duration retention, Entry entry) {
    return append(saga, false, head, retention, entry, Bytes.EMPTY);
  }

  /** The same for an entry that the {@link ChangeFeed} also shows, with any sealed state. */
  public Head appendToFeed(
      Address owner, Head head, Duration retention, Entry entry, byte[] sealedState) {
    return append(owner, true, head, retention, entry, sealedState);
  }

  private Head append(
      Address owner,
      boolean inFeed,
      Head head,
      Duration retention,
      Entry entry,
      byte[] sealedState) {
    Block block = openBlock((int) Math.min(Integer.MAX_VALUE, retention.toSeconds() + 1));
    if (inFeed) {
      provenance.writing(owner.type(), block.retentionSeconds);
    }
    Head appended = block.append(owner, inFeed, head, context.time.date(), entry, sealedState);
    block.keepUntil(context.now() + 1000L * block.retentionSeconds);
    context.rows.put(block.key, block);
    if (appended.retentionSeconds() < head.retentionSeconds()) {
      redactor.outlasts(owner, head, block.expiry());
    }
    return appended;
  }

  /** Lets go of large blocks that have been sealed, which an idle shard would otherwise keep. */
  public void tick() {
    open.removeIf(block -> block.batch != context.rows.batch() && block.weight() > 64 << 10);
  }

  private Block openBlock(int retentionSeconds) {
    long batch = context.rows.batch();
    int capacity = 256;
    if (!open.isEmpty() && open.getFirst().batch != batch) {
      capacity += Math.min(64 << 10, open.getFirst().weight() * 5 / 4);
      open.clear();
    }
    for (int i = 0; i < open.size(); i++) {
      if (open.get(i).retentionSeconds == retentionSeconds) {
        return open.get(i);
      }
    }
    open.add(Block.empty(retentionSeconds, batch, context.time.date(), capacity));
    return open.getLast();
  }

  /**
   * Answers a request for up to {@code limit} entries, newest first, from a cursor or the head.
   *
   * @param began tells this journal from those that a deleted owner of the same address had
   */
  public Response page(Address owner, Head head, long began, String cursor, int limit)
      throws Failure {
    try {
      Reader reader = new Reader(owner);
      Head at = cursor.isEmpty() ? head : placeOf(cursor, owner, head, began);
      List<JsonObject> entries = new ArrayList<>();
      while (at.number() > 0
          && entries.size() < limit
          && reader.entryBytes < MAX_PAGE_BYTES
          && reader.blockBytes < MAX_PAGE_BLOCK_BYTES) {
        StoredEntry stored = reader.read(at);
        if (stored != null) {
          entries.add(stored.describe(new JsonObject()));
        }
        at = reader.before(at, stored);
      }
      byte[] next =
          at.number() == 0
              ? null
              : cursors.write(owner, at, began, head.batch(), provenance.markOf(head.batch()));
      return Response.ok(Cursors.page("entries", entries, next));
    } catch (MalformedException notOurs) {
      throw new Failure(ResultCode.INVALID, "the cursor is not one of this journal's");
    }
  }

  /** A cursor from before its owner was deleted leads nowhere. */
  private Head placeOf(String text, Address owner, Head head, long began) throws Failure {
    PageCursors.Cursor cursor = cursors.read(owner, Cursors.decode(text));
    if (cursor.batch() > 0 && cursor.mark() != provenance.markOf(cursor.batch())) {
      throw new Failure(
          ResultCode.GONE,
          "the cursor is from before a restore or a loss of writes; read the journal from its start");
    }
    if (cursor.place().number() > head.number() || (cursor.signed() && cursor.began() != began)) {
      return Head.NONE;
    }
    return cursor.signed() ? cursor.place() : confirm(owner, head, began, cursor.place());
  }

  /** Finds the place of a cursor that this shard has not signed, by walking the journal. */
  private Head confirm(Address owner, Head head, long began, Head wanted) throws Failure {
    if (head.equals(wanted) || bridges.of(owner).contains(wanted)) {
      return wanted;
    }
    StoredEntry next =
        find(
            new Search(owner, List.of(began, wanted)),
            head,
            stored -> stored.previous().number() <= wanted.number());
    if (next == null || next.previous().number() < wanted.number()) {
      return bridges.past(owner, wanted.number());
    } else if (!next.previous().equals(wanted)) {
      throw new MalformedException("no entry of this journal is there");
    }
    return wanted;
  }

  /**
   * The body of the newest such entry from {@code from} back, or null if none is kept.
   *
   * @param sought values that are equal only when the same entry is wanted
   * @throws Failure with an unknown outcome, if a repeat must finish the search
   */
  public byte @Nullable [] bodyOf(Address owner, Head from, List<?> sought, Predicate<Entry> wanted)
      throws Failure {
    StoredEntry found = find(new Search(owner, sought), from, each -> wanted.test(each.entry()));
    return found == null ? null : found.entry().body();
  }

  private @Nullable StoredEntry find(Search search, Head from, Predicate<StoredEntry> wanted)
      throws Failure {
    Bookmark bookmark = bookmarks.get(search);
    boolean resumed = bookmark != null && bookmark.at().number() <= from.number();
    Head at = bookmark != null && resumed ? bookmark.at() : from;
    Reader reader = new Reader(search.owner());
    StoredEntry found = null;
    while (at.number() > 0) {
      if (reader.blockBytes > MAX_SEARCHED_BYTES) {
        bookmark(search, at);
        throw new Failure(
            ResultCode.UNKNOWN, "the journal is still being searched; repeat the request");
      }
      StoredEntry stored = reader.read(at);
      if (stored != null && wanted.test(stored)) {
        found = stored;
        break;
      }
      at = reader.before(at, stored);
    }
    if (resumed) {
      bookmarks.putFirst(search, new Bookmark(at, Long.MIN_VALUE));
    }
    return found;
  }

  /** If too many searches took turns to oust each other, none would ever end. */
  private void bookmark(Search search, Head at) {
    long now = context.loop.millis();
    bookmarks.putLast(search, new Bookmark(at, now + ABANDONED_MILLIS));
    if (bookmarks.size() > MAX_BOOKMARKS) {
      Map.Entry<Search, Bookmark> first = bookmarks.firstEntry();
      bookmarks.remove(first.getValue().neededUntil() <= now ? first.getKey() : search);
    }
  }

  /** Reads one owner's entries, which often share a block. */
  private final class Reader {
    private final Address owner;
    private @Nullable Block block;
    long entryBytes;
    long blockBytes;

    Reader(Address owner) {
      this.owner = owner;
    }

    /** The next place to read, given what was read at this one. */
    Head before(Head at, @Nullable StoredEntry stored) {
      return stored == null ? bridges.past(owner, at.number()) : stored.previous();
    }

    /** Null if the entry has expired. */
    @Nullable StoredEntry read(Head at) {
      if (block == null
          || block.batch != at.batch()
          || block.retentionSeconds != at.retentionSeconds()) {
        block = load(at.retentionSeconds(), at.batch());
        blockBytes += BLOCK_COST + (block == null ? 0 : block.bytes().size());
      }
      if (block == null || block.expiry() <= context.passed()) {
        return null;
      }
      StoredEntry stored = block.read(at.offset());
      // After a restore, a place that was rightly signed may hold something else.
      if (!stored.isOf(owner) || stored.previous().number() + 1 != at.number()) {
        throw new MalformedException("another entry");
      }
      entryBytes += stored.end() - at.offset();
      return stored;
    }
  }

  /** Overwrites an entry's body and detail, and gives the entry before it, if any is left. */
  Head blank(Head at) {
    Block block = load(at.retentionSeconds(), at.batch());
    if (block == null) {
      return Head.NONE;
    }
    StoredEntry stored = block.read(at.offset());
    stored.blank();
    context.rows.put(block.key, block);
    return stored.previous();
  }

  /** Blocks sort by their retention first, and there are few different ones. */
  List<Integer> retentionsInUse() {
    List<Integer> found = new ArrayList<>();
    Key end = Key.of(Table.JOURNAL.key()).endOfPrefix();
    List<Key> first = context.rows.keys(Key.of(Table.JOURNAL.key()), end, 1);
    while (!first.isEmpty()) {
      found.add(first.getFirst().from(1).i32());
      Key next = Key.of(Table.JOURNAL.key().i32(found.getLast())).endOfPrefix();
      first = context.rows.keys(next, end, 1);
    }
    return found;
  }

  @Nullable Block load(int retentionSeconds, long batch) {
    return context.rows.get(
        Block.key(retentionSeconds, batch), in -> Block.read(retentionSeconds, batch, in));
  }
}
