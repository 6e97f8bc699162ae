package dev.skald.node.security;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.node.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes secrets, and keeps their files private. */
public final class Secrets {
  private Secrets() {}

  public static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    new SecureRandom().nextBytes(random);
    return HexFormat.of().formatHex(random);
  }

  /** Replaces a file, atomically and durably, with one that only its owner can read. */
  public static void write(Path file, String text) throws IOException {
    Path fresh = Files.createTempFile(file.toAbsolutePath().getParent(), "new", null);
    Files.writeString(fresh, text, WRITE, SYNC);
    Folders.move(fresh, file);
  }
}
