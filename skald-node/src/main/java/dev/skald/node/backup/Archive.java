package dev.skald.node.backup;

import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.Segment;
import dev.skald.model.wire.Format;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The objects under {@code archive/} in a bucket, each of which is a {@link Shipment}. A large
 * cluster has tens of millions, so their names are never held.
 */
public final class Archive {
  private static final String FOLDER = "archive/";
  private static final int BUFFER_BYTES = 64 << 10;

  // A cluster adds to its archive every second.
  private static final int LOOKS = 5;
  private static final long LOOK_MILLIS = 500;

  /** This process's, so that a restore can tell its objects by name. */
  private static final int SOURCE = ThreadLocalRandom.current().nextInt(Shipment.SOURCES);

  private final ObjectStore objects;
  private final ArchiveIndex index;

  Archive(ObjectStore objects) {
    this.objects = objects;
    index = new ArchiveIndex(objects);
  }

  void add(int format, Shipment.Program program, List<Segment> segments) throws IOException {
    long salt = Shipment.saltOf(SOURCE, ThreadLocalRandom.current().nextLong());
    String name = Shipment.nameOf(segments, salt);
    String path = FOLDER + name;
    objects.put(
        path,
        path,
        out -> {
          OutputStream buffered = new BufferedOutputStream(out, BUFFER_BYTES);
          Shipment.write(format, program, segments, buffered);
          buffered.flush();
        });
    if (format >= Format.V7) {
      index.note(name, Shipment.of(format, program, segments));
    }
  }

  ArchiveIndex index() {
    return index;
  }

  /** Deletes what holds nothing from after that cut. */
  void deleteUpTo(long cut) throws IOException {
    if (cut <= 0) {
      return;
    }
    String kept = Shipment.namesFrom(cut);
    try (Requests<String> requests = new Requests<>(deleted -> {})) {
      listFrom(
          Shipment.namesFrom(0),
          name -> {
            boolean old = name.compareTo(kept) < 0;
            if (old && Shipment.mayLieBetween(name, 0, cut)) {
              requests.add(name, this::delete);
            }
            return old;
          });
      requests.finish();
    }
    index.deleteUpTo(cut);
  }

  private String delete(String name) throws IOException {
    objects.delete(FOLDER + name);
    return name;
  }

  /** Whether a cluster is adding to it. It watches for a few seconds, unless it is empty. */
  public boolean isGrowing() throws IOException, InterruptedException {
    long last = lastCut();
    for (int looks = 0; last > 0 && looks < LOOKS; looks++) {
      Thread.sleep(LOOK_MILLIS);
      if (firstCutFrom(last + 1) > 0) {
        return true;
      }
    }
    return false;
  }

  /** 0 if it is empty. A store lists only forwards, so it searches by strides. */
  private long lastCut() throws IOException {
    long known = 0;
    for (long stride = 1; stride > 0; ) {
      long found = firstCutFrom(known + stride);
      known = Math.max(known, found);
      stride = found > 0 ? stride * 4 : stride / 4;
    }
    return known;
  }

  /** The last cut of the first object that reaches this one, or 0. */
  long firstCutFrom(long cut) throws IOException {
    long[] found = {0};
    listFrom(Shipment.namesFrom(cut), name -> (found[0] = Shipment.lastCutOf(name)) == 0);
    return found[0] >= cut ? found[0] : 0; // A search must end even if a store ignores its start.
  }

  InputStream open(String name) throws IOException {
    return objects.get(FOLDER + name, FOLDER + name);
  }

  /** For a reader that wants only its head. */
  InputStream openStart(String name) throws IOException {
    return objects.getStart(FOLDER + name, FOLDER + name);
  }

  /** Gives the names whose last cut is from {@code start}, and before {@code end}. */
  void listBetween(long start, long end, Consumer<String> names) throws IOException {
    String beyond = Shipment.namesFrom(end);
    listFrom(
        Shipment.namesFrom(start),
        name -> {
          boolean within = name.compareTo(beyond) < 0;
          if (within) {
            names.accept(name);
          }
          return within;
        });
  }

  void listFrom(String from, ObjectStore.Visitor names) throws IOException {
    objects.list(FOLDER, FOLDER + from, path -> names.goesOnAfter(path.substring(FOLDER.length())));
  }
}
