package dev.skald.node.storage.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Learns from the JVM's crash report which blocking code has crashed a process. Sound calls are
 * blocked at every kill, so only the name of the thread that crashed is evidence.
 */
public final class CrashReport {
  private static final String MARK = " at work ";
  private static final Pattern CRASHED_THREAD =
      Pattern.compile(
          "^Current thread .*JavaThread \"[^\"]*" + MARK + "(\\p{XDigit}{1,16})\"",
          Pattern.MULTILINE);

  /** The thread comes after a short summary and the command line. */
  private static final int MOST_BYTES = 1 << 20;

  private CrashReport() {}

  /** Gives {@code code} that runs with the work's fingerprint in its thread's name. */
  public static <T> Callable<T> naming(long work, Callable<T> code) {
    return () -> {
      Thread thread = Thread.currentThread();
      String name = thread.getName();
      thread.setName(name + MARK + Long.toHexString(work));
      try {
        return code.call();
      } finally {
        thread.setName(name);
      }
    };
  }

  /** Where a JVM with this one's options tries to write that process's report. */
  static List<Path> placesFor(long pid) {
    String option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ErrorFile")
            .getValue();
    String usual = "hs_err_pid" + pid + ".log";
    String chosen = option.isEmpty() ? usual : option.replace("%p", Long.toString(pid));
    return List.of(Path.of(chosen), Path.of(usual), Path.of("/tmp", usual));
  }

  /**
   * The work that crashed a process, or 0. In a container each process may have the same id, so a
   * report counts only if it is no older than the process.
   */
  static long workIn(List<Path> places, long startedMillis) {
    for (Path report : places) {
      try {
        if (Files.isRegularFile(report)
            && Files.getLastModifiedTime(report).toMillis() >= startedMillis) {
          try (InputStream in = Files.newInputStream(report)) {
            Matcher thread =
                CRASHED_THREAD.matcher(new String(in.readNBytes(MOST_BYTES), ISO_8859_1));
            return thread.find() ? Long.parseUnsignedLong(thread.group(1), 16) : 0;
          }
        }
      } catch (IOException unreadable) {
        // The work then runs again, as after a kill.
      }
    }
    return 0;
  }
}
