package dev.skald.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.port.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps {@link Storage#runningWork}, which the kernel then keeps however the process ends. */
final class RunningWorkFile {
  private static final Logger LOG = LoggerFactory.getLogger(RunningWorkFile.class);
  private static final int BYTES = Storage.RUNNING_WORK_LONGS * Long.BYTES;

  private RunningWorkFile() {}

  /** A node must start on a full disk too, so it gets plain memory if there can be no file. */
  static LongBuffer map(Path path) {
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      // A write reports a lack of room as an exception, where the mapping would raise a signal.
      ByteBuffer page = ByteBuffer.allocate(BYTES);
      page.put(Channels.newInputStream(file).readNBytes(BYTES)).clear();
      while (page.hasRemaining()) {
        file.write(page, page.position());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES).asLongBuffer();
    } catch (IOException e) {
      LOG.warn("Work that ends this process won't be recognised: {}", e.toString());
      return LongBuffer.allocate(Storage.RUNNING_WORK_LONGS);
    }
  }
}
