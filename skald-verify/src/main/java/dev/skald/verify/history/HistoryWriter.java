package dev.skald.verify.history;

import dev.skald.verify.history.Entry.End;
import dev.skald.verify.history.Entry.Header;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** Writes one file of a history, as compressed JSON lines. Not thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private static final ObjectWriter JSON = JsonMapper.shared().writerFor(Entry.class);

  private final OutputStream out;

  public HistoryWriter(Path folder, Header header, int part) {
    Path file = folder.resolve(header.names().prefix() + part + History.SUFFIX);
    try {
      Files.createDirectories(folder);
      if (Files.exists(file)) {
        throw new IllegalArgumentException(file + " exists. Give this client a new name.");
      }
      out = new BufferedOutputStream(new QuickGzip(Files.newOutputStream(file)), 16 << 10);
    } catch (IOException e) {
      throw new UncheckedIOException("Can't create " + file, e);
    }
    add(header);
  }

  public void add(Entry entry) {
    try {
      out.write(JSON.writeValueAsBytes(entry));
      out.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException("Can't write the history", e);
    }
  }

  @Override
  public void close() {
    try (out) {
      add(new End());
    } catch (IOException e) {
      throw new UncheckedIOException("Can't write the history", e);
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 16 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
