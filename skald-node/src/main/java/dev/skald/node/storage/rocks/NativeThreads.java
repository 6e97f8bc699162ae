package dev.skald.node.storage.rocks;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds the threads of this process that Java does not show, on Linux. */
public final class NativeThreads {
  private static final Path THREADS = Path.of("/proc/self/task");

  private NativeThreads() {}

  /** The kernel's ids of those whose names start so. */
  public static List<Integer> named(String prefix) throws IOException {
    return Folders.names(THREADS).stream()
        .filter(thread -> nameOf(thread).startsWith(prefix))
        .map(Integer::valueOf)
        .toList();
  }

  private static String nameOf(String thread) {
    try {
      return Files.readString(THREADS.resolve(thread).resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }
}
