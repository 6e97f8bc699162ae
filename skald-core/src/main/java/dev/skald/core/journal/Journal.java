package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.model.Address;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and pages through the journals of one shard. */
public final class Journal {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** One batch's entries of one retention, after eight bytes of expiry. */
  private record Block(Key key, int retentionSeconds, long batch, Output bytes)
      implements Row.Growing {}

  private final BatchContext context;
  private final List<Block> open = new ArrayList<>();

  public Journal(BatchContext context) {
    this.context = context;
  }

  /** Adds a saga's entry after {@code head}, and returns the new head for the saga's row. */
  public Head append(Address saga, Head head, Duration retention, Entry entry) {
    return append(saga, false, head, retention, entry);
  }

  /** The same for an object, whose entries the {@link ChangeFeed} also shows. */
  public Head appendForObject(Address object, Head head, Duration retention, Entry entry) {
    return append(object, true, head, retention, entry);
  }

  private Head append(Address owner, boolean isObject, Head head, Duration retention, Entry entry) {
    Block block = openBlock((int) Math.min(Integer.MAX_VALUE, retention.toSeconds() + 1));
    Output out = block.bytes();
    Head appended =
        new Head(head.number() + 1, block.retentionSeconds(), block.batch(), out.size());
    StoredEntry.write(out, owner, isObject, head, context.now(), entry);
    long expiry = context.now() + 1000L * block.retentionSeconds();
    Bytes.setLong(out.array(), 0, Math.max(expiry, Bytes.getLong(out.array(), 0)));
    context.rows.put(block.key(), block);
    return appended;
  }

  private Block openBlock(int retentionSeconds) {
    long batch = context.rows.batch();
    int capacity = 256;
    if (!open.isEmpty() && open.getFirst().batch() != batch) {
      capacity += Math.min(64 << 10, open.getFirst().weight());
      open.clear();
    }
    for (Block block : open) {
      if (block.retentionSeconds() == retentionSeconds) {
        return block;
      }
    }
    open.add(
        new Block(
            key(retentionSeconds, batch), retentionSeconds, batch, new Output(capacity).i64(0)));
    return open.getLast();
  }

  private static Key key(int retentionSeconds, long batch) {
    return Key.of(Table.JOURNAL.key().i32(retentionSeconds).i64(batch));
  }

  /** Answers a request for up to {@code limit} entries, newest first, from a cursor or the head. */
  public Response page(Address owner, Head head, String cursor, int limit) {
    try {
      Head from = cursor.isEmpty() ? head : Head.read(new Input(Cursors.decode(cursor)));
      // A cursor beyond the head is from before its owner was deleted.
      return page(owner, from.number() > head.number() ? Head.NONE : from, limit);
    } catch (MalformedException notOurs) {
      return Response.problem(ResultCode.INVALID, "the cursor is not one of this journal's");
    }
  }

  private Response page(Address owner, Head from, int limit) {
    List<JsonObject> entries = new ArrayList<>();
    Head at = from;
    Block block = null;
    for (int bytes = 0; at.number() > 0 && entries.size() < limit && bytes < MAX_PAGE_BYTES; ) {
      if (block == null
          || block.batch() != at.batch()
          || block.retentionSeconds() != at.retentionSeconds()) {
        block = load(at.retentionSeconds(), at.batch());
      }
      if (block == null || Bytes.getLong(block.bytes().array(), 0) <= context.passed()) {
        at = Head.NONE;
        break;
      }
      Input in = new Input(block.bytes().array(), 0, block.bytes().size());
      in.skip(at.offset());
      StoredEntry stored = StoredEntry.read(in);
      if (stored.checksum() != owner.checksum()) {
        throw new MalformedException("another's entry");
      }
      entries.add(stored.describe(new JsonObject()));
      bytes += in.position() - at.offset();
      at = stored.previous();
    }
    return Response.ok(
        Cursors.page(
            "entries", entries, at.number() == 0 ? null : at.writeTo(new Output(32)).toBytes()));
  }

  /** Overwrites an entry's body and detail, and gives the entry before it, if any is left. */
  Head blank(Head at) {
    Block block = load(at.retentionSeconds(), at.batch());
    if (block == null) {
      return Head.NONE;
    }
    Head previous = StoredEntry.blank(block.bytes().array(), at.offset(), block.bytes().size());
    context.rows.put(block.key(), block);
    return previous;
  }

  /** All of one block's entries, or nothing if there is no such block. */
  Input entriesOf(int retentionSeconds, long batch) {
    Block block = load(retentionSeconds, batch);
    return block == null
        ? new Input(Bytes.EMPTY)
        : new Input(block.bytes().array(), Long.BYTES, block.bytes().size());
  }

  private @Nullable Block load(int retentionSeconds, long batch) {
    Key key = key(retentionSeconds, batch);
    return context.rows.get(key, in -> new Block(key, retentionSeconds, batch, in.copyRest()));
  }
}
