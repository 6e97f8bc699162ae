package dev.skald.core.object;

import dev.skald.core.port.Loop;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the states in an object's journal under a key that only its row has. So deleting the
 * object erases them all at once, wherever their blocks have been copied to. See
 * journal/states-in-the-feed.md.
 *
 * <p>A key is 8 bytes that name it, and 16 for AES. A sealed state is its key's name, 8 random
 * bytes that start the counter, and the cipher text.
 */
final class StateSeals {
  private static final int AES_BYTES = 16;

  /** Made when it is first needed, since that loads much of the JDK. */
  private @Nullable Cipher cipher;

  /** Seals the object's state, and gives it a key if it has none. */
  byte[] seal(ObjectRow object, Loop loop) {
    if (object.feedKey.length == 0) {
      object.feedKey =
          new Output(Long.BYTES + AES_BYTES)
              .i64(loop.random().nextLong())
              .i64(loop.secret())
              .i64(loop.secret())
              .finish();
    }
    long nonce = loop.random().nextLong();
    return new Output(2 * Long.BYTES + object.state.length)
        .i64(Bytes.getLong(object.feedKey, 0))
        .i64(nonce)
        .raw(crypt(object.feedKey, nonce, object.state))
        .finish();
  }

  /** Null if the object has been deleted since. */
  byte @Nullable [] open(ObjectRow object, Input sealed) {
    if (object.feedKey.length == 0 || sealed.i64() != Bytes.getLong(object.feedKey, 0)) {
      return null;
    }
    return crypt(object.feedKey, sealed.i64(), sealed.raw(sealed.remaining()));
  }

  /** In counter mode, this is its own inverse. */
  private byte[] crypt(byte[] key, long nonce, byte[] text) {
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/CTR/NoPadding");
      }
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(key, Long.BYTES, AES_BYTES, "AES"),
          new IvParameterSpec(new Output(AES_BYTES).i64(nonce).i64(0).finish()));
      return cipher.doFinal(text);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JDK has no AES in counter mode", e);
    }
  }
}
