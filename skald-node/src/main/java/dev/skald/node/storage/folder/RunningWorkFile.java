package dev.skald.node.storage.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.port.Storage;
import dev.skald.core.usercode.FatalWork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps {@link Storage#runningWork}, which the kernel then keeps however the process ends. */
public final class RunningWorkFile {
  private static final Logger LOG = LoggerFactory.getLogger(RunningWorkFile.class);
  private static final int BYTES = Storage.RUNNING_WORK_LONGS * Long.BYTES;

  /** The page is followed by the id of the process that last mapped it, and the time of that. */
  private static final int PROCESS_BYTES = 2 * Long.BYTES;

  /** Each change of a page takes new room on these, for lack of which a mapping raises SIGBUS. */
  private static final Set<String> COPY_ON_WRITE =
      Set.of("btrfs", "zfs", "bcachefs", "f2fs", "nilfs2");

  private RunningWorkFile() {}

  /** A node must start on a full disk too, so it gets plain memory if there can be no file. */
  public static LongBuffer map(Path path) {
    try {
      return map(path, Files.getFileStore(path.resolveSibling(".")).type());
    } catch (IOException e) {
      return inMemory(e.toString());
    }
  }

  public static LongBuffer map(Path path, String fileSystem) throws IOException {
    if (COPY_ON_WRITE.contains(fileSystem)) {
      return inMemory("a full " + fileSystem + " file system would break its mapped file");
    }
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      // A write reports a lack of room as an exception, where the mapping would raise a signal.
      ByteBuffer page = ByteBuffer.allocate(BYTES + PROCESS_BYTES);
      page.put(Channels.newInputStream(file).readNBytes(page.capacity())).clear();
      noteCrash(page);
      page.putLong(BYTES, ProcessHandle.current().pid());
      page.putLong(BYTES + Long.BYTES, System.currentTimeMillis());
      while (page.hasRemaining()) {
        file.write(page, page.position());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES).asLongBuffer();
    }
  }

  /** Notes the blocking code that crashed the last process, if any, as if it had been a turn. */
  private static void noteCrash(ByteBuffer page) {
    long pid = page.getLong(BYTES);
    long work =
        pid == 0
            ? 0
            : CrashReport.workIn(CrashReport.placesFor(pid), page.getLong(BYTES + Long.BYTES));
    if (work != 0) {
      page.asLongBuffer().put(FatalWork.keptSlot(work), work);
    }
  }

  private static LongBuffer inMemory(String reason) {
    LOG.warn("Work that ends this process won't be recognised: {}", reason);
    return LongBuffer.allocate(Storage.RUNNING_WORK_LONGS);
  }
}
