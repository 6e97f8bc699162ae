package dev.skald.node.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds the threads of this process that Java does not show, on Linux. */
final class NativeThreads {
  private static final Path THREADS = Path.of("/proc/self/task");

  private NativeThreads() {}

  /** The kernel's ids of those whose names start so. */
  static List<Integer> named(String prefix) throws IOException {
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads
          .map(thread -> thread.getFileName().toString())
          .filter(thread -> nameOf(thread).startsWith(prefix))
          .map(Integer::valueOf)
          .toList();
    }
  }

  private static String nameOf(String thread) {
    try {
      return Files.readString(THREADS.resolve(thread).resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }
}
