package dev.skald.node.storage.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Locks a file by an open file description. Java's own locks exclude the same processes, but end
 * when any code in the process closes that file, as an application does that copies its folder.
 */
final class ProcessLock {
  private static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_OFD_SETLK = 37;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int EAGAIN = 11;

  private ProcessLock() {}

  /** Creates the file if need be. Gives what frees the lock, or null if another holds it. */
  static @Nullable Closeable tryLock(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    try {
      if (System.getProperty("os.name").equals("Linux")) {
        Closeable lock = lockDescription(file);
        channel.close();
        return lock;
      }
    } catch (LastErrorException | LinkageError e) {
      LoggerFactory.getLogger(ProcessLock.class)
          .warn("The lock on {} will end if this process opens that file: {}", file, e.toString());
    }
    if (channel.tryLock() == null) {
      channel.close();
      return null;
    }
    return channel;
  }

  private static @Nullable Closeable lockDescription(Path file) {
    int descriptor = call("open", file.toString(), O_WRONLY | O_CLOEXEC);
    try {
      set(descriptor, F_WRLCK);
    } catch (LastErrorException e) {
      call("close", descriptor);
      if (e.getErrorCode() == EAGAIN) {
        return null;
      }
      throw e;
    }
    AtomicBoolean held = new AtomicBoolean(true);
    return () -> {
      if (held.getAndSet(false)) {
        // A child process that is just starting shares the description, and would keep the lock.
        set(descriptor, F_UNLCK);
        call("close", descriptor);
      }
    };
  }

  /** A {@code struct flock} begins with its type, and zeros in the rest mean the whole file. */
  private static void set(int descriptor, short type) {
    short[] flock = new short[16];
    flock[0] = type;
    call("fcntl", descriptor, F_OFD_SETLK, flock);
  }

  private static int call(String name, Object... arguments) {
    return Function.getFunction(Platform.C_LIBRARY_NAME, name, Function.THROW_LAST_ERROR)
        .invokeInt(arguments);
  }
}
