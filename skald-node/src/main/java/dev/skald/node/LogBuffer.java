package dev.skald.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Stands between a process's threads and its standard output or error, whose reader may stall. One
 * thread of its own writes to that. When the buffer is full, lines are dropped and counted.
 */
final class LogBuffer extends OutputStream {
  private static final int BYTES = 512 << 10;

  /** A process that is ending gives up on a reader that has taken nothing for this long. */
  private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

  private static volatile List<LogBuffer> installed = List.of();

  private final PrintStream target;

  // Both exist from the start, since the last lines may tell of a full heap.
  private byte[] filling;
  private byte[] draining;
  private int filled;
  private long droppedLines;
  private boolean writing;
  private long writingSince;
  private boolean ending;

  LogBuffer(PrintStream target, int bytes) {
    this.target = target;
    filling = new byte[bytes];
    draining = new byte[bytes];
    Thread.ofPlatform().name("skald-log").daemon().start(this::drain);
  }

  /** From now on, no thread waits for {@code System.out} or {@code System.err}. */
  static synchronized void install() {
    if (installed.isEmpty()) {
      LogBuffer out = new LogBuffer(System.out, BYTES);
      LogBuffer err = new LogBuffer(System.err, BYTES);
      installed = List.of(out, err);
      System.setOut(new PrintStream(out, false, System.out.charset()));
      System.setErr(new PrintStream(err, false, System.err.charset()));
      Runtime.getRuntime().addShutdownHook(new Thread(LogBuffer::endAll, "skald-log-end"));
    }
  }

  /** The process is about to end. */
  static void endAll() {
    for (int i = 0; i < installed.size(); i++) {
      installed.get(i).end();
    }
  }

  /** Waits for what has been written, and has each later write wait, unless the reader stalls. */
  synchronized void end() {
    ending = true;
    try {
      while (writing || filled > 0 || droppedLines > 0) {
        long left = writing ? writingSince + STALL_NANOS - System.nanoTime() : STALL_NANOS;
        if (left <= 0) {
          return;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    if (droppedLines > 0 || length > filling.length - filled) {
      int lines = 0;
      for (int i = from; i < from + length; i++) {
        lines += bytes[i] == '\n' ? 1 : 0;
      }
      droppedLines = Math.max(1, droppedLines + lines);
    } else {
      System.arraycopy(bytes, from, filling, filled, length);
      filled += length;
    }
    notifyAll();
    if (ending) {
      end();
    }
  }

  private void drain() {
    while (true) {
      byte[] bytes;
      int length;
      long dropped;
      synchronized (this) {
        writing = false;
        notifyAll();
        while (filled == 0 && droppedLines == 0) {
          try {
            wait();
          } catch (InterruptedException e) {
            // The process has no other way to log, so this thread goes on.
          }
        }
        bytes = filling;
        filling = draining;
        draining = bytes;
        length = filled;
        dropped = droppedLines;
        filled = 0;
        droppedLines = 0;
        writing = true;
        writingSince = System.nanoTime();
      }
      target.write(bytes, 0, length);
      if (dropped > 0) {
        String note = "%d lines of this log were dropped, because its reader fell behind.%n";
        boolean midLine = length > 0 && bytes[length - 1] != '\n';
        target.writeBytes(((midLine ? "%n" : "") + note).formatted(dropped).getBytes(US_ASCII));
      }
      target.flush();
    }
  }
}
