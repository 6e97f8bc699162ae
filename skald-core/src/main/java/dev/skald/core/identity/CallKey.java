package dev.skald.core.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/**
 * What a call's idempotency key starts with. It is chosen once, as the call is asked for, and its
 * undo has the same one.
 *
 * @param suffix 0, unless an earlier release chose the key
 * @param seenAt since when its service may have had it, if an operator has since had the call made
 *     afresh, or else 0. The service counts the key's lifetime from then.
 * @param refusedPlainly whether its last refusal was one that the service need not keep under the
 *     key. Since format 7.
 * @param account a hash of the declared account that has applied any of the call, or 0. Since
 *     format 7.
 */
public record CallKey(
    int high,
    long low,
    int suffix,
    Status status,
    long seenAt,
    boolean refusedPlainly,
    int account) {
  /** Stored by position: add only at the end. */
  public enum Status {
    /** If any cluster has made this call, it did so under this key. */
    SOLE,
    /** A cluster that was lost may have made this call under a key that nobody knows. */
    MAY_HAVE_ANOTHER,
    /** Another call has had its name, so it is to be refused. */
    NAME_TAKEN,
    /** The call only reads, so no key matters and nothing puts it in doubt. Since format 6. */
    ONLY_READS
  }

  private static final Status[] STATUSES = Status.values();
  private static final byte[] HEX = "0123456789abcdef".getBytes(ISO_8859_1);
  private static final int DIGITS = 24;

  // These share the status's byte.
  private static final int REFUSED_PLAINLY = 0x40;
  private static final int HAS_ACCOUNT = 0x80;

  public CallKey(int high, long low, int suffix, Status status) {
    this(high, low, suffix, status, 0, false, 0);
  }

  public static CallKey read(Input in) {
    int high = in.i32();
    long low = in.i64();
    int suffix = in.varint();
    int flags = in.u8();
    int status = flags & ~(REFUSED_PLAINLY | HAS_ACCOUNT);
    if (status >= STATUSES.length) {
      throw new MalformedException("no call's key has the status " + flags);
    }
    return new CallKey(
        high,
        low,
        suffix,
        STATUSES[status],
        in.varlong(),
        (flags & REFUSED_PLAINLY) != 0,
        (flags & HAS_ACCOUNT) != 0 ? in.i32() : 0);
  }

  public Output writeTo(Output out) {
    int flags = (refusedPlainly ? REFUSED_PLAINLY : 0) | (account != 0 ? HAS_ACCOUNT : 0);
    out.i32(high).i64(low).varint(suffix).u8(status.ordinal() | flags).varint(seenAt);
    return account != 0 ? out.i32(account) : out;
  }

  public CallKey with(Status changed) {
    return new CallKey(high, low, suffix, changed, seenAt, refusedPlainly, account);
  }

  public CallKey seenAt(long time) {
    return refused(time, false);
  }

  public CallKey refused(long seenSince, boolean plainly) {
    return new CallKey(high, low, suffix, status, seenSince, plainly, account);
  }

  public CallKey in(int appliedBy) {
    return new CallKey(high, low, suffix, status, seenAt, refusedPlainly, appliedBy);
  }

  public String text() {
    byte[] text = new byte[DIGITS + 2];
    for (int i = 0; i < DIGITS; i++) {
      long digit = i < 8 ? high >>> (28 - 4 * i) : low >>> (92 - 4 * i);
      text[i] = HEX[(int) digit & 15];
    }
    text[DIGITS] = '-';
    text[DIGITS + 1] = '0';
    return suffix == 0
        ? new String(text, ISO_8859_1)
        : new String(text, 0, DIGITS + 1, ISO_8859_1) + suffix;
  }
}
