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
 * @param keyShared whether the action has been seen to ask for another request under this key
 */
public record SavedRequest(
    String key,
    String method,
    String path,
    String contentType,
    byte[] body,
    boolean digested,
    boolean keyShared) {
  private static final int DIGESTED = 1;

  /** From format 3. */
  private static final int KEY_SHARED = 2;

  /** Most bodies are the action itself, which the call's row holds already. */
  static SavedRequest read(Input in, byte[] actionBody) {
    String key = in.string();
    String method = in.string();
    String path = in.string();
    String contentType = in.string();
    byte[] body = in.bool() ? actionBody : in.bytes();
    int flags = in.u8();
    return new SavedRequest(
        key, method, path, contentType, body, (flags & DIGESTED) != 0, (flags & KEY_SHARED) != 0);
  }

  void writeTo(Output out, byte[] actionBody) {
    boolean isAction = Arrays.equals(body, actionBody);
    out.string(key).string(method).string(path).string(contentType).bool(isAction);
    if (!isAction) {
      out.bytes(body);
    }
    out.u8((digested ? DIGESTED : 0) | (keyShared ? KEY_SHARED : 0));
  }

  int weight() {
    return key.length() + method.length() + path.length() + contentType.length() + body.length;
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
    return new SavedRequest(key, method, path, contentType, whole, false, keyShared);
  }

  SavedRequest withKeyShared() {
    return new SavedRequest(key, method, path, contentType, body, digested, true);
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
              keyShared);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}
