package dev.skald.core.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.model.Address;
import dev.skald.core.request.JsonObject;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An entry as it lies in a block, among those of other owners.
 *
 * @param checksum of its owner's address
 * @param previous where its owner's entry before it is
 * @param object its owner, for the feed of changes. Null in a saga's entry, and in format 1.
 */
record StoredEntry(int checksum, Head previous, long time, Entry entry, @Nullable Address object) {
  /** Added to the verdict's byte if the object's address ends the entry. */
  private static final int NAMES_OBJECT = 0x80;

  private static final Entry.Verdict[] VERDICTS = Entry.Verdict.values();

  static void write(
      Output out, Address owner, boolean isObject, Head previous, long time, Entry entry) {
    previous.writeTo(out.i32(owner.checksum())).varint(time);
    out.string(entry.sender()).string(entry.message()).string(entry.key()).bytes(entry.body());
    out.u8(entry.outcome().ordinal() | (isObject ? NAMES_OBJECT : 0)).bytes(entry.detail());
    if (isObject) {
      owner.writeTo(out);
    }
  }

  static StoredEntry read(Input in) {
    int checksum = in.i32();
    Head previous = Head.read(in);
    long time = in.varlong();
    String sender = in.string();
    String message = in.string();
    String key = in.string();
    byte[] body = unlessBlank(in.bytes());
    int marked = in.u8();
    int verdict = marked & ~NAMES_OBJECT;
    if (verdict >= VERDICTS.length) {
      throw new MalformedException("unknown verdict " + verdict);
    }
    Entry entry = new Entry(sender, message, key, body, VERDICTS[verdict], unlessBlank(in.bytes()));
    Address object = (marked & NAMES_OBJECT) == 0 ? null : Address.read(in);
    return new StoredEntry(checksum, previous, time, entry, object);
  }

  /**
   * Fills the body and the detail of the entry at {@code offset} with zeros, which leaves every
   * entry where it is. Gives the owner's entry before it.
   */
  static Head blank(byte[] block, int offset, int end) {
    Input in = new Input(block, offset, end);
    in.i32();
    Head previous = Head.read(in);
    in.varlong();
    for (int names = 0; names < 3; names++) {
      in.skip(in.varint());
    }
    Arrays.fill(block, in.skip(in.varint()), in.position(), (byte) 0);
    in.u8();
    Arrays.fill(block, in.skip(in.varint()), in.position(), (byte) 0);
    return previous;
  }

  private static byte[] unlessBlank(byte[] bytes) {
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
