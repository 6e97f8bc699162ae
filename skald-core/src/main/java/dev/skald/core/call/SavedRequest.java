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
    String key, String method, String path, String contentType, byte[] body, boolean digested) {

  /** Most bodies are the action itself, which the call's row holds already. */
  static SavedRequest read(Input in, byte[] actionBody) {
    return new SavedRequest(
        in.string(),
        in.string(),
        in.string(),
        in.string(),
        in.bool() ? actionBody : in.bytes(),
        in.bool());
  }

  void writeTo(Output out, byte[] actionBody) {
    boolean isAction = Arrays.equals(body, actionBody);
    out.string(key).string(method).string(path).string(contentType).bool(isAction);
    if (!isAction) {
      out.bytes(body);
    }
    out.bool(digested);
  }

  int weight() {
    return key.length() + method.length() + path.length() + contentType.length() + body.length;
  }

  boolean sameAs(SavedRequest other) {
    return method.equals(other.method)
        && path.equals(other.path)
        && Arrays.equals(digested ? other.digest().body : other.body, body);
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
              true);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}
