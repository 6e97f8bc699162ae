package dev.skald.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.node.backup.ObjectStore.UndecryptableException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncryptionTest {
  private final Encryption encryption = new Encryption("ab".repeat(32));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4040, 4041, 20_000})
  void onlyTheSameBytesKeyAndLabelDecrypt(int size) throws IOException {
    byte[] plain = new byte[size];
    new Random(size).nextBytes(plain);
    byte[] stored = encrypt(plain);
    byte[] flipped = stored.clone();
    flipped[stored.length - 1] ^= 1;

    assertThat(decrypt(encryption, stored, stored.length, "a")).isEqualTo(plain);
    assertUndecryptable(encryption, stored, "b");
    assertUndecryptable(encryption, flipped, "a");
    assertUndecryptable(new Encryption("ac".repeat(32)), stored, "a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 4096, 8192, 9000})
  void aShortObjectIsDamagedButAShortDownloadIsNot(int length) throws IOException {
    byte[] stored = encrypt(new byte[20_000]);
    byte[] start = Arrays.copyOf(stored, length);

    assertUndecryptable(encryption, start, "a");
    assertThatThrownBy(() -> decrypt(encryption, start, stored.length, "a"))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("broke off");
  }

  private byte[] encrypt(byte[] plain) throws IOException {
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    try (OutputStream out = encryption.encrypt(stored, "a")) {
      out.write(plain);
    }
    return stored.toByteArray();
  }

  private static void assertUndecryptable(Encryption with, byte[] stored, String label) {
    assertThatThrownBy(() -> decrypt(with, stored, stored.length, label))
        .isInstanceOf(UndecryptableException.class);
  }

  private static byte[] decrypt(Encryption with, byte[] stored, long size, String label)
      throws IOException {
    return with.decrypt(new ByteArrayInputStream(stored), size, label, "it").readAllBytes();
  }
}
