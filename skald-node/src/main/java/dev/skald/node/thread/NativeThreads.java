package dev.skald.node.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds the kernel's ids of this process's threads, on Linux. Java does not show them all. */
public final class NativeThreads {
  private static final Path THREADS = Path.of("/proc/self/task");

  private NativeThreads() {}

  /** The caller's id, or 0 where there is none. To the kernel, that too means the caller. */
  public static int current() {
    try {
      return idOf(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException notLinux) {
      return 0;
    }
  }

  public static List<Integer> all() throws IOException {
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads.map(NativeThreads::idOf).toList();
    }
  }

  /** Those whose names start so. */
  static List<Integer> named(String prefix) throws IOException {
    return all().stream().filter(thread -> nameOf(thread).startsWith(prefix)).toList();
  }

  private static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  /** The first 15 bytes of its name and a line's end, or empty if it has ended. */
  public static String nameOf(int thread) {
    try {
      return Files.readString(THREADS.resolve(thread + "/comm"));
    } catch (IOException ended) {
      return "";
    }
  }
}
