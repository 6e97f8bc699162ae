package dev.skald.core.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.request.JsonObject;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry as it lies in a block, among those of other owners.
 *
 * @param object its owner, if the feed of changes shows the entry
 * @param checksum of its owner's address, if that is null
 * @param previous where its owner's entry before it is
 * @param body a slice of the block, as {@code detail} is
 * @param end the offset of the block's next entry
 */
record StoredEntry(
    @Nullable Address object,
    int checksum,
    Head previous,
    long time,
    String sender,
    String message,
    String key,
    Entry.Verdict outcome,
    Input body,
    Input detail,
    @Nullable Input sealedState,
    int end) {
  private static final Entry.Verdict[] VERDICTS = Entry.Verdict.values();

  static StoredEntry of(OldEntry<Head> old, int end) {
    return new StoredEntry(
        old.object(),
        old.checksum(),
        old.previous(),
        old.time(),
        old.sender(),
        old.message(),
        old.key(),
        verdict(old.verdict()),
        old.body(),
        old.detail(),
        null,
        end);
  }

  static Entry.Verdict verdict(int position) {
    if (position >= VERDICTS.length) {
      throw new MalformedException("unknown verdict " + position);
    }
    return VERDICTS[position];
  }

  Entry entry() {
    return new Entry(sender, message, key, unlessBlank(body), outcome, unlessBlank(detail));
  }

  /**
   * Fills its body and its detail with zeros in the block, which leaves every entry where it is.
   */
  void blank() {
    for (Input part : List.of(body, detail)) {
      Arrays.fill(part.array(), part.position(), part.position() + part.remaining(), (byte) 0);
    }
  }

  private static byte[] unlessBlank(Input part) {
    byte[] bytes = part.duplicate().raw(part.remaining());
    for (byte each : bytes) {
      if (each != 0) {
        return bytes;
      }
    }
    return Bytes.EMPTY;
  }

  boolean isOf(Address owner) {
    return object == null ? checksum == owner.checksum() : object.equals(owner);
  }

  /** Adds the fields that clients see. */
  JsonObject describe(JsonObject json) {
    Entry entry = entry();
    json.number("number", previous.number() + 1)
        .number("time", time)
        .text("sender", entry.sender().isEmpty() ? "client" : entry.sender())
        .text("message", entry.message())
        .text("key", entry.key())
        .json("body", entry.body())
        .text("outcome", entry.outcome().label());
    return entry.outcome().hasResult()
        ? json.json("result", entry.detail())
        : json.text("reason", new String(entry.detail(), UTF_8));
  }
}
