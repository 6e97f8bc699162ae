package dev.skald.node.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Encrypts a backup's files with the operator's key, so that any change shows too. */
public interface BackupCipher {
  /** Takes a key of 64 hexadecimal digits. */
  static BackupCipher withKey(String key) {
    return ObjectStore.provider().cipher(key);
  }

  /** What is written can be decrypted only once the stream has been closed. */
  OutputStream encrypt(OutputStream to, String label) throws IOException;

  /**
   * Reading throws {@link ObjectStore.UndecryptableException} only if the bytes are wrong, and
   * never if {@code from} has failed to give all {@code size} of them. {@code name} is for
   * messages.
   */
  InputStream decrypt(InputStream from, long size, String label, String name) throws IOException;
}
