package dev.skald.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The time in which an upgrade tries new code on its first node. The cluster's file names that code
 * already, but the upgrade may yet take it back, so a backup must not save it. It is a file lock,
 * which ends with its process.
 */
public final class Trial implements Closeable {
  private static final Duration POLL = Duration.ofMillis(100);

  private final FileChannel lock;

  private Trial(FileChannel lock) {
    this.lock = lock;
  }

  public static Trial begin(ClusterFile cluster) throws IOException, InterruptedException {
    Trial trial = new Trial(FileChannel.open(fileOf(cluster), CREATE, WRITE));
    while (!tryLock(trial.lock, false)) {
      Thread.sleep(POLL);
    }
    return trial;
  }

  /** Waits for any trial of that cluster to end. */
  public static void awaitEnd(ClusterFile cluster) throws IOException, InterruptedException {
    while (isOn(cluster)) {
      Thread.sleep(POLL);
    }
  }

  /** Reads the cluster's file, and fails if it may name code that is on trial. */
  public static ClusterFile readSettled(Path dir) throws IOException {
    ClusterFile cluster = ClusterFile.read(dir);
    // A trial that has ended since then has left the file as it is to stay.
    if (isOn(cluster) || !ClusterFile.read(dir).nodes().equals(cluster.nodes())) {
      throw new IOException("An upgrade is trying new code");
    }
    return cluster;
  }

  private static boolean isOn(ClusterFile cluster) throws IOException {
    if (!Files.exists(fileOf(cluster))) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(fileOf(cluster), READ)) {
      return !tryLock(channel, true);
    }
  }

  private static boolean tryLock(FileChannel channel, boolean shared) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, shared) != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static Path fileOf(ClusterFile cluster) {
    return Path.of(cluster.dir(), "run", "trial.lock");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
