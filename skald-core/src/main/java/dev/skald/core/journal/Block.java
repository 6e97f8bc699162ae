package dev.skald.core.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.state.Key;
import dev.skald.core.state.Lz4;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One batch's entries of one retention, after their expiry, a {@link #TAG} and the first one's
 * time.
 *
 * <p>An entry is its verdict and flags, its owner, where that owner's previous entry is, its time,
 * sender, message and key, and then any body, detail and sealed state. Times and batches count from
 * the block's. A name is either twice its length and its text, or twice the offset of such a name,
 * plus one.
 */
final class Block implements Row.Growing {
  /** No entry of formats 1 to 3 begins so, because they write a 0 in one byte. */
  private static final byte[] TAG = {0, 0, 0, 0, (byte) 0x80, 0};

  /** Follows the expiry in place of {@link #TAG}, if the whole block then comes compressed. */
  private static final byte[] PACKED = {0, 0, 0, 0, (byte) 0x81, 0};

  /** A smaller block compresses far better together with its neighbours, as the store does it. */
  private static final int LEAST_PACKED = 4 << 10;

  private static final int TIME_AT = Long.BYTES + TAG.length;
  private static final int ENTRIES_AT = TIME_AT + Long.BYTES;

  private static final int VERDICT = 0x0F;
  private static final int HAS_STATE = 0x10;
  private static final int IN_FEED = 0x20;
  private static final int HAS_CONTENT = 0x40;

  /** The previous entry has another retention than this block's. */
  private static final int OTHER_RETENTION = 0x80;

  /** Follows the name of an owner's type if that is placed by prefix. No name has it. */
  private static final String BY_PREFIX = ":";

  private static final int NAMES = 64;

  final Key key;
  final int retentionSeconds;
  final long batch;
  private final Output bytes;

  /** The last name that was written with each hash, and where it is. */
  private final @Nullable String[] names = new String[NAMES];

  private final int[] nameOffsets = new int[NAMES];

  Block(int retentionSeconds, long batch, Output bytes) {
    key = key(retentionSeconds, batch);
    this.retentionSeconds = retentionSeconds;
    this.batch = batch;
    this.bytes = bytes;
  }

  static Block empty(int retentionSeconds, long batch, long time, int capacity) {
    return new Block(retentionSeconds, batch, new Output(capacity).i64(0).raw(TAG).i64(time));
  }

  static Block read(int retentionSeconds, long batch, Input in) {
    int at = in.position();
    if (in.remaining() < TIME_AT
        || !Arrays.equals(in.array(), at + Long.BYTES, at + TIME_AT, PACKED, 0, PACKED.length)) {
      return new Block(retentionSeconds, batch, in.copyRest());
    }
    in.skip(TIME_AT);
    return new Block(retentionSeconds, batch, Lz4.unpack(in, new Output(0)));
  }

  @Override
  public Output sealed(int format, Output scratch) {
    if (format < Format.V7 || bytes.size() < LEAST_PACKED) {
      return bytes;
    }
    Lz4.pack(bytes, scratch.i64(expiry()).raw(PACKED));
    return scratch;
  }

  static Key key(int retentionSeconds, long batch) {
    return Key.of(Table.JOURNAL.key().i32(retentionSeconds).i64(batch));
  }

  static long batchOf(Key key) {
    return key.from(1 + Integer.BYTES).i64();
  }

  @Override
  public Output bytes() {
    return bytes;
  }

  long expiry() {
    return Bytes.getLong(bytes.array(), 0);
  }

  void keepUntil(long time) {
    Bytes.setLong(bytes.array(), 0, Math.max(time, expiry()));
  }

  private long firstTime() {
    return Bytes.getLong(bytes.array(), TIME_AT);
  }

  /** The offset of the first entry. */
  int start() {
    return isOld() ? Long.BYTES : ENTRIES_AT;
  }

  private boolean isOld() {
    return !Arrays.equals(bytes.array(), Long.BYTES, TIME_AT, TAG, 0, TAG.length);
  }

  /** Only an entry for the feed of changes holds its owner's address. */
  Head append(
      Address owner, boolean inFeed, Head previous, long time, Entry entry, byte[] sealedState) {
    int offset = bytes.size();
    boolean hasContent = entry.body().length + entry.detail().length > 0;
    boolean otherRetention =
        previous.number() > 0 && previous.retentionSeconds() != retentionSeconds;
    bytes.u8(
        entry.outcome().ordinal()
            | (inFeed ? IN_FEED : 0)
            | (hasContent ? HAS_CONTENT : 0)
            | (sealedState.length > 0 ? HAS_STATE : 0)
            | (otherRetention ? OTHER_RETENTION : 0));
    if (inFeed) {
      owner.writeKeyTo(writeName(owner.byPrefix() ? owner.type() + BY_PREFIX : owner.type()));
    } else {
      bytes.i32(owner.checksum());
    }
    bytes.varint(previous.number());
    if (otherRetention) {
      bytes.varint(previous.retentionSeconds());
    }
    if (previous.number() > 0) {
      bytes.varint(batch - previous.batch()).varint(previous.offset());
    }
    bytes.varint(time - firstTime());
    if (entry.from() != null) {
      entry.from().writeKeyTo(writeName(entry.from().type()));
    } else {
      writeName(entry.sender()).string("");
    }
    writeName(entry.message()).string(entry.key());
    if (hasContent) {
      bytes.bytes(entry.body()).bytes(entry.detail());
    }
    if (sealedState.length > 0) {
      bytes.bytes(sealedState);
    }
    return new Head(previous.number() + 1, retentionSeconds, batch, offset);
  }

  private Output writeName(String name) {
    int place = (int) Bytes.mix(name.hashCode()) & (NAMES - 1);
    if (name.equals(names[place])) {
      return bytes.varint(2L * nameOffsets[place] + 1);
    } else if (name.isEmpty()) {
      return bytes.varint(0);
    }
    names[place] = name;
    nameOffsets[place] = bytes.size();
    byte[] text = name.getBytes(UTF_8);
    return bytes.varint(2L * text.length).raw(text);
  }

  StoredEntry read(int offset) {
    Input in = from(offset);
    if (isOld()) {
      return StoredEntry.of(OldEntry.read(in, Head::read), in.position());
    }
    int flags = in.u8();
    Address object = (flags & IN_FEED) == 0 ? null : readOwner(in);
    boolean hasContent = (flags & HAS_CONTENT) != 0;
    return new StoredEntry(
        object,
        object == null ? in.i32() : 0,
        readPrevious(in, (flags & OTHER_RETENTION) != 0),
        firstTime() + in.varlong(),
        readSender(in),
        readName(in),
        in.string(),
        StoredEntry.verdict(flags & VERDICT),
        hasContent ? in.slice() : new Input(Bytes.EMPTY),
        hasContent ? in.slice() : new Input(Bytes.EMPTY),
        (flags & HAS_STATE) != 0 ? in.slice() : null,
        in.position());
  }

  private Input from(int offset) {
    Input in = new Input(bytes.array(), 0, bytes.size());
    in.skip(offset);
    return in;
  }

  private Head readPrevious(Input in, boolean otherRetention) {
    long number = in.varlong();
    return number == 0
        ? Head.NONE
        : new Head(
            number,
            otherRetention ? in.varint() : retentionSeconds,
            batch - in.varlong(),
            in.varint());
  }

  private Address readOwner(Input in) {
    String name = readName(in);
    return name.endsWith(BY_PREFIX)
        ? Address.byPrefix(name.substring(0, name.length() - 1), in.string())
        : new Address(name, in.string());
  }

  private String readSender(Input in) {
    String name = readName(in);
    String itsKey = in.string();
    return itsKey.isEmpty() ? name : name + "/" + itsKey;
  }

  private String readName(Input in) {
    int first = in.varint();
    Input text = first % 2 == 0 ? in : from(first / 2);
    return new String(text.raw((first % 2 == 0 ? first : text.varint()) / 2), UTF_8);
  }
}
