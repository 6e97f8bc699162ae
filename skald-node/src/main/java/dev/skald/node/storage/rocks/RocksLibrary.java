package dev.skald.node.storage.rocks;

import dev.skald.node.storage.folder.Folders;
import dev.skald.node.thread.Priorities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native code, which by itself leaves a 17 MB file behind at each crash. */
public final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  /** Starts on another thread what {@link #load} then waits for. */
  public static void loadSoon(Path scratch) {
    Runnable attempt =
        () -> {
          try {
            load(scratch);
          } catch (IOException | RuntimeException | UnsatisfiedLinkError e) {
            // The call that needs the library tries again, and reports its failure.
          }
        };
    Thread.ofPlatform().name("skald-start").start(attempt);
  }

  public static synchronized void load(Path scratch) throws IOException {
    if (loaded) {
      return;
    }
    try {
      unpackAndLoad(Files.createTempDirectory(scratch, "rocksdb"));
    } catch (IOException | UnsatisfiedLinkError e) {
      // The data folder is full, or its file system doesn't allow programs.
      unpackAndLoad(Files.createTempDirectory("skald-rocksdb"));
    }
    RocksDB.loadLibrary();
    int cores = Runtime.getRuntime().availableProcessors();
    Env.getDefault()
        .setBackgroundThreads(Math.max(RocksSettings.COMPACTIONS_A_STORE, cores / 2), Priority.LOW);
    Priorities.compactAsBatchWork();
    loaded = true;
  }

  private static void unpackAndLoad(Path folder) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    } finally {
      Folders.deleteScratch(folder);
    }
  }
}
