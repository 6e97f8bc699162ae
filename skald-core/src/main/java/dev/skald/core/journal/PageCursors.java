package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Signs the cursors of journals' pages. A cursor is a place among the entries of all the shard's
 * owners, so one that a client could make up would show it the others'.
 */
final class PageCursors {
  private static final Key SECRET = Key.of(Table.BACKUP.key().u8(16));
  private static final int SIGNATURE_BYTES = 12;

  /**
   * @param began tells the journal from others that its address has had
   * @param batch the last that its reader has seen entries of, or 0 if it does not say
   * @param mark that batch's {@link Provenance#markOf}
   * @param signed whether this shard made it, for the owner that it was presented for
   */
  record Cursor(Head place, long began, long batch, long mark, boolean signed) {}

  private final BatchContext context;

  PageCursors(BatchContext context) {
    this.context = context;
  }

  byte[] write(Address owner, Head place, long began, long batch, long mark) {
    Output cursor = place.writeTo(new Output(64)).varint(began).raw(sign(owner, place, began));
    return cursor.varint(batch).i64(mark).toBytes();
  }

  /** Those of earlier releases end after the place, or after the signature. */
  Cursor read(Address owner, byte[] cursor) {
    Input in = new Input(cursor);
    Head place = Head.read(in);
    if (in.remaining() == 0) {
      return new Cursor(place, 0, 0, 0, false);
    }
    long began = in.varlong();
    byte[] signature = in.raw(Math.min(SIGNATURE_BYTES, in.remaining()));
    boolean signed = MessageDigest.isEqual(signature, sign(owner, place, began));
    return in.remaining() == 0
        ? new Cursor(place, began, 0, 0, signed)
        : new Cursor(place, began, in.varlong(), in.i64(), signed);
  }

  private byte[] sign(Address owner, Head place, long began) {
    Output signed = place.writeTo(owner.writeTo(new Output(128).raw(secret()))).varint(began);
    return Arrays.copyOf(Sha256.of(signed.toBytes()), SIGNATURE_BYTES);
  }

  private byte[] secret() {
    Row.Raw stored = context.rows.get(SECRET, Row.Raw::read);
    if (stored != null) {
      return stored.bytes();
    }
    byte[] secret = new Output(16).i64(context.loop.secret()).i64(context.loop.secret()).toBytes();
    context.rows.put(SECRET, new Row.Raw(secret));
    return secret;
  }
}
