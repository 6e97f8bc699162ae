package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The name of an object or a saga. */
public final class Address {
  /** Hashes run from 0 up to this. */
  public static final int HASHES = 1 << 30;

  /** The most bytes of UTF-8 in a key, an id or a schedule's name. */
  public static final int MAX_KEY_BYTES = 512;

  /** Follows the type's name if its keys are placed by prefix. No UTF-8 has this byte. */
  private static final byte BY_PREFIX = (byte) 0xFF;

  /**
   * The bits of a hash that a prefix leaves to the whole key, so that a busy prefix does not fill
   * one bucket of a hash table. A shard is at least eight times as wide.
   */
  private static final int OWN_BITS = (1 << 10) - 1;

  private final byte[] encoded;
  private final int hash;

  // Decoded on first use, since most addresses are only passed on.
  private @Nullable String type;
  private @Nullable String key;
  private int checksum;

  public Address(String type, String key) {
    this(new Output(type.length() + key.length() + 2).string(type).string(key).finish());
    this.type = type;
    this.key = key;
  }

  private Address(byte[] encoded) {
    this.encoded = encoded;
    int keyAt = keyAt(encoded);
    int whole = hashFrom(keyAt, encoded);
    hash = encoded[keyAt - 1] == BY_PREFIX ? nearPrefix(key(), whole) : whole;
  }

  /**
   * An address of a type that is placed by prefix. Its bytes say so, and so whoever reads them
   * needs no application to find its shard. {@link Catalog#address} knows which types these are.
   */
  public static Address byPrefix(String type, String key) {
    byte[] name = type.getBytes(UTF_8);
    Output out = new Output(name.length + key.length() + 3);
    Address address =
        new Address(out.varint(name.length + 1).raw(name).u8(BY_PREFIX).string(key).finish());
    address.type = type;
    address.key = key;
    return address;
  }

  public boolean byPrefix() {
    return encoded[keyAt(encoded) - 1] == BY_PREFIX;
  }

  private static int nearPrefix(String key, int whole) {
    int end = key.indexOf(':');
    if (end < 0) {
      return whole;
    }
    int ofPrefix = hashFrom(0, new Output(end + 1).string(key.substring(0, end)).finish());
    return (ofPrefix & ~OWN_BITS) | (whole & OWN_BITS);
  }

  private static int hashFrom(int keyAt, byte[] bytes) {
    return (int) (Bytes.hash(bytes, keyAt, bytes.length - keyAt) >>> 34);
  }

  private static int keyAt(byte[] encoded) {
    if (encoded[0] >= 0) {
      return 1 + encoded[0]; // The type's length takes one byte.
    }
    Input in = new Input(encoded);
    in.skip(in.varint());
    return in.position();
  }

  public static Address read(Input in) {
    int start = in.position();
    in.skip(in.varint());
    in.skip(in.varint());
    return new Address(in.since(start));
  }

  /** Throws IllegalArgumentException unless {@code key} can be stored as it is. */
  public static void checkKey(String what, String key) {
    if (!key.isEmpty() && key.length() <= MAX_KEY_BYTES / 3 && !hasSurrogates(key)) {
      return;
    }
    byte[] bytes = key.getBytes(UTF_8);
    if (bytes.length == 0 || bytes.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(what + " must have 1 to " + MAX_KEY_BYTES + " bytes");
    }
    // Half a surrogate pair is encoded as "?", which would make two keys one.
    if (!new String(bytes, UTF_8).equals(key)) {
      throw new IllegalArgumentException(what + " must be valid Unicode");
    }
  }

  private static boolean hasSurrogates(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  public Output writeTo(Output out) {
    return out.raw(encoded);
  }

  /** Writes its key alone, as {@link Output#string} would. */
  public Output writeKeyTo(Output out) {
    int keyAt = keyAt(encoded);
    return out.raw(encoded, keyAt, encoded.length - keyAt);
  }

  /** The bytes that it takes to store. */
  public int size() {
    return encoded.length;
  }

  public String type() {
    if (type == null) {
      Input in = new Input(encoded);
      type = byPrefix() ? new String(in.raw(in.varint() - 1), UTF_8) : in.name();
    }
    return type;
  }

  public String key() {
    if (key == null) {
      Input in = new Input(encoded);
      in.skip(in.varint());
      key = in.string();
    }
    return key;
  }

  /**
   * From 0 up to {@link #HASHES}. It depends on the key and its placement, not on the type, so
   * objects and sagas with one key share a shard, and messages between them need no commit of their
   * own.
   */
  public int hash() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address
        && hash == address.hash
        && Arrays.equals(encoded, address.encoded);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return type() + "/" + key();
  }

  /** Unlike {@link #hash}, it tells apart two types with one key. It is stored. */
  public int checksum() {
    if (checksum == 0) {
      checksum = (int) Bytes.hash(encoded, 0, encoded.length);
    }
    return checksum;
  }
}
