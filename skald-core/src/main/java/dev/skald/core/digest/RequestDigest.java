package dev.skald.core.digest;

import dev.skald.model.json.Codec;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What is stored of a request's body, so that {@link RequestBody} can recognise its repeat.
 *
 * @param version how many migrations its type had, or {@link #EARLIER_RELEASE}
 * @param shape its type's {@link Codec#hashShape}
 * @param handler a hash of its handler's name, or 0 for a saga
 * @param text the hash of its bytes, which any build can compare
 * @param value the hash of the value that it was read as, or 0 if it was not read
 */
public record RequestDigest(int version, int shape, int handler, long text, long value) {
  /** The hashes are those of a release up to 0.3.0, and the handler is not known. */
  private static final int EARLIER_RELEASE = -1;

  public static final RequestDigest NONE = new RequestDigest(0, 0, 0, 0, 0);

  /** The most that {@link #writeTo} writes. */
  public static final int MAX_BYTES = 30;

  public static RequestDigest ofEarlierRelease(long fingerprint, long meaning) {
    return new RequestDigest(EARLIER_RELEASE, 0, 0, fingerprint, meaning);
  }

  public static RequestDigest read(Input in) {
    return readAfter(in.i64(), in);
  }

  /** Reads what follows {@link #text}. */
  public static RequestDigest readAfter(long text, Input in) {
    int head = in.varint();
    return new RequestDigest(
        (head >>> 1) - 1, in.i32(), (head & 1) == 0 ? 0 : in.i32(), text, in.i64());
  }

  public Output writeTo(Output out) {
    return writeAfterText(out.i64(text));
  }

  public Output writeAfterText(Output out) {
    out.varint((version + 1) << 1 | (handler == 0 ? 0 : 1)).i32(shape);
    return (handler == 0 ? out : out.i32(handler)).i64(value);
  }

  /** Whether the request came to a release up to 0.3.0. */
  public boolean isOfEarlierRelease() {
    return version == EARLIER_RELEASE;
  }

  /** Whether its value's hash was taken of that type, with that many migrations. */
  boolean isOf(Codec<?> type, int migrations) {
    return version == migrations && shape == type.hashShape() && value != 0;
  }

  /** An earlier release's hash tells nothing of its type, which is taken to have stayed. */
  boolean mayBeOf(Codec<?> type, int migrations) {
    return isOf(type, migrations) || (isOfEarlierRelease() && value != 0);
  }
}
