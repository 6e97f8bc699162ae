package dev.skald.verify.history;

import dev.skald.verify.history.Entry.End;
import dev.skald.verify.history.Entry.Header;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** The files that one or more clients wrote. They are streamed, and may be read many times. */
public final class History {
  static final String SUFFIX = ".jsonl.gz";

  private final List<Path> files = new ArrayList<>();

  /** Finds the files in {@code folders}, at any depth. */
  public History(List<Path> folders) {
    for (Path folder : folders) {
      try (Stream<Path> found = Files.walk(folder)) {
        found.filter(file -> file.toString().endsWith(SUFFIX)).sorted().forEach(files::add);
      } catch (IOException e) {
        throw new UncheckedIOException("Can't list " + folder + ": " + e, e);
      }
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException("No *" + SUFFIX + " files in " + folders);
    }
  }

  /** Gives every entry, and throws if any client's record is incomplete. */
  public void forEach(BiConsumer<Names, Entry> visitor) {
    Map<Header, Integer> parts = new HashMap<>();
    files.forEach(file -> parts.merge(read(file, visitor), 1, Integer::sum));
    Set<Names> clients = new HashSet<>();
    parts.forEach(
        (header, found) -> {
          String client = header.names().client();
          if (found != header.parts()) {
            throw new IllegalArgumentException(
                "Client %s wrote %d files, but %d were given"
                    .formatted(client, header.parts(), found));
          }
          if (!clients.add(header.names())) {
            throw new IllegalArgumentException("Two clients of one run were both named " + client);
          }
        });
  }

  private static Header read(Path file, BiConsumer<Names, Entry> visitor) {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = new GZIPInputStream(raw, 64 << 10);
        MappingIterator<Entry> entries =
            JsonMapper.shared().readerFor(Entry.class).readValues(in)) {
      if (!entries.hasNextValue()
          || !(entries.nextValue() instanceof Header header)
          || header.version() != Entry.VERSION) {
        throw new IllegalArgumentException(file + " is not a history of version " + Entry.VERSION);
      }
      visitor.accept(header.names(), header);
      while (entries.hasNextValue()) {
        Entry entry = entries.nextValue();
        if (entry instanceof End) {
          return header;
        }
        visitor.accept(header.names(), entry);
      }
      throw new EOFException("no end mark");
    } catch (IOException | JacksonException e) {
      throw new IllegalArgumentException(
          file + " is damaged, or its client did not finish: " + e.getMessage(), e);
    }
  }
}
