package dev.skald.core.call;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * The part of an HTTP request that must be the same whenever its idempotency key is sent.
 *
 * @param contentType the body's, or empty
 * @param body the body or, if {@code digested}, its SHA-256
 */
public record SavedRequest(
    String key,
    String method,
    String path,
    String contentType,
    byte[] body,
    boolean digested,
    Notes notes) {
  /**
   * What attempts have shown of a request. They are stored from format 3.
   *
   * @param keyShared whether the action has been seen to ask for another request under its key
   * @param build the last that asked for it, or 0 if that is unknown, or if it is an {@code
   *     HttpAction}'s or is all that its action does under the call's key
   * @param finished whether it has had a 2xx answer that the action accepted
   * @param position its place in the attempt that asked for it as it is saved
   */
  public record Notes(boolean keyShared, long build, boolean finished, Position position) {
    static final Notes NONE = new Notes(false, 0, false, Position.UNKNOWN);
    static final Notes SHARED = new Notes(true, 0, false, Position.UNKNOWN);
  }

  /** What an action would do with a request's answer. */
  public enum Position {
    UNKNOWN,
    /** It would end with it. */
    LAST,
    /** It would go on to another stage. */
    FOLLOWED
  }

  private static final int DIGESTED = 1;
  private static final int KEY_SHARED = 2;
  private static final int HAS_BUILD = 4;
  private static final int FINISHED = 8;
  private static final int LAST = 16;
  private static final int FOLLOWED = 32;

  /** Most bodies are the action itself, which the call's row holds already. */
  static SavedRequest read(Input in, byte[] actionBody) {
    String key = in.string();
    String method = in.string();
    String path = in.string();
    String contentType = in.string();
    byte[] body = in.bool() ? actionBody : in.bytes();
    int flags = in.u8();
    long build = (flags & HAS_BUILD) != 0 ? in.i64() : 0;
    Position position =
        (flags & LAST) != 0
            ? Position.LAST
            : (flags & FOLLOWED) != 0 ? Position.FOLLOWED : Position.UNKNOWN;
    Notes notes = new Notes((flags & KEY_SHARED) != 0, build, (flags & FINISHED) != 0, position);
    return new SavedRequest(key, method, path, contentType, body, (flags & DIGESTED) != 0, notes);
  }

  void writeTo(Output out, byte[] actionBody) {
    boolean isAction = Arrays.equals(body, actionBody);
    out.string(key).string(method).string(path).string(contentType).bool(isAction);
    if (!isAction) {
      out.bytes(body);
    }
    out.u8(
        (digested ? DIGESTED : 0)
            | (notes.keyShared ? KEY_SHARED : 0)
            | (notes.build != 0 ? HAS_BUILD : 0)
            | (notes.finished ? FINISHED : 0)
            | (notes.position == Position.LAST ? LAST : 0)
            | (notes.position == Position.FOLLOWED ? FOLLOWED : 0));
    if (notes.build != 0) {
      out.i64(notes.build);
    }
  }

  int weight() {
    return key.length() + method.length() + path.length() + contentType.length() + body.length;
  }

  String target() {
    return method + " " + path;
  }

  /** Whether both have the same method and path. */
  boolean sameTarget(SavedRequest other) {
    return method.equals(other.method) && path.equals(other.path);
  }

  boolean sameAs(SavedRequest other) {
    return sameTarget(other) && Arrays.equals(digested ? other.digest().body : other.body, body);
  }

  /** This request with the body of which it has the digest. */
  SavedRequest with(byte[] whole) {
    return new SavedRequest(key, method, path, contentType, whole, false, notes);
  }

  SavedRequest with(Notes changed) {
    return changed.equals(notes)
        ? this
        : new SavedRequest(key, method, path, contentType, body, digested, changed);
  }

  /** This request with only the digest of its body. */
  SavedRequest digest() {
    try {
      return digested
          ? this
          : new SavedRequest(
              key,
              method,
              path,
              contentType,
              MessageDigest.getInstance("SHA-256").digest(body),
              true,
              notes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}
