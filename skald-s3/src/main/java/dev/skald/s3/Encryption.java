package dev.skald.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingKey;
import com.google.crypto.tink.streamingaead.PredefinedStreamingAeadParameters;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.util.SecretBytes;
import dev.skald.node.backup.BackupCipher;
import dev.skald.node.backup.ObjectStore.UndecryptableException;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.HexFormat;

/** Tink's streaming AES-256-GCM, which derives a key for each object from the operator's. */
final class Encryption implements BackupCipher {
  private final StreamingAead cipher;

  @AccessesPartialKey
  Encryption(String hexKey) {
    SecretBytes key =
        SecretBytes.copyFrom(HexFormat.of().parseHex(hexKey), InsecureSecretKeyAccess.get());
    try {
      cipher =
          AesGcmHkdfStreaming.create(
              AesGcmHkdfStreamingKey.create(
                  PredefinedStreamingAeadParameters.AES256_GCM_HKDF_4KB, key));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has AES-256-GCM", e);
    }
  }

  @Override
  public OutputStream encrypt(OutputStream to, String label) throws IOException {
    try {
      return cipher.newEncryptingStream(to, label.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  @Override
  public InputStream decrypt(InputStream from, long size, String label, String name)
      throws IOException {
    try {
      return new Plain(
          cipher.newDecryptingStream(new Source(from, size), label.getBytes(UTF_8)), name);
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  /** Tink throws a plain IOException for wrong bytes, so the source's own pass it unchecked. */
  private static final class Source extends FilterInputStream {
    private long left;

    Source(InputStream in, long size) {
      super(in);
      left = size;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      try {
        int count = in.read(into, offset, length);
        if (count < 0 && left > 0) {
          throw new EOFException(left + " bytes are missing");
        }
        left -= Math.max(0, count);
        return count;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class Plain extends FilterInputStream {
    private final String name;

    Plain(InputStream in, String name) {
      super(in);
      this.name = name;
    }

    @Override
    public int read() throws IOException {
      byte[] one = readNBytes(1);
      return one.length == 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      try {
        return in.read(into, offset, length);
      } catch (UncheckedIOException e) {
        throw new IOException("The download of " + name + " broke off: " + e.getMessage(), e);
      } catch (IOException e) {
        throw new UndecryptableException(name + " is damaged, or has another key", e);
      }
    }
  }
}
