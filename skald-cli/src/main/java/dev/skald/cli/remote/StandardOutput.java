package dev.skald.cli.remote;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The commands' output, which is often a file that must survive a power cut. Unlike picocli's own
 * writer, it reports when it can't be written.
 */
public final class StandardOutput extends PrintWriter implements Screen.Lasting {
  private static final Path ITSELF = Path.of("/dev/stdout");
  private static final int FILE_TYPE = 0xF000;
  private static final int PIPE = 0x1000;

  public StandardOutput() {
    super(System.out, true, System.out.charset());
  }

  /**
   * Whether something that was printed is missing, as on a full disk. A pipe fails only once its
   * reader has gone, as {@code head} does when it has had enough, and that is no loss.
   */
  public static boolean isLost(PrintWriter out) throws IOException {
    return out.checkError() && !(out instanceof StandardOutput && isPipe());
  }

  private static boolean isPipe() throws IOException {
    return Files.exists(ITSELF)
        && ((int) Files.getAttribute(ITSELF, "unix:mode") & FILE_TYPE) == PIPE;
  }

  @Override
  public void sync() throws IOException {
    flush();
    if (Files.isRegularFile(ITSELF)) { // A pipe or a terminal can't be synced.
      FileDescriptor.out.sync();
    }
  }

  @Override
  public boolean endsMidLine() throws IOException {
    if (!Files.isRegularFile(ITSELF) || !Files.isReadable(ITSELF) || Files.size(ITSELF) == 0) {
      return false;
    }
    try (RandomAccessFile file = new RandomAccessFile(ITSELF.toFile(), "r")) {
      file.seek(file.length() - 1);
      return file.read() != '\n';
    }
  }
}
