package dev.skald.node.backup;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.Segment;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The objects under {@code archive/} in a bucket, each of which is a {@link Shipment}. */
public final class Archive {
  private static final String FOLDER = "archive/";

  /** There is an object for each node and second, so the store's latency would add up. */
  private static final int AT_ONCE = 32;

  private static final int STEPS_AHEAD = 8;
  private static final int BUFFER_BYTES = 64 << 10;

  private final ObjectStore objects;

  Archive(ObjectStore objects) {
    this.objects = objects;
  }

  void add(int format, long build, List<Segment> segments) throws IOException {
    String path = FOLDER + Shipment.nameOf(segments, ThreadLocalRandom.current().nextLong());
    objects.put(
        path,
        path,
        out -> {
          OutputStream buffered = new BufferedOutputStream(out, BUFFER_BYTES);
          Shipment.write(format, build, segments, buffered);
          buffered.flush();
        });
  }

  /** Shows the head of each object that may lie between those cuts, but for any that is damaged. */
  void forEachBetween(long from, long to, BiConsumer<String, Shipment> visit, Consumer<String> warn)
      throws IOException {
    List<String> names =
        namesFrom(Shipment.namesFrom(from), ":").stream()
            .filter(name -> Shipment.mayLieBetween(name, from, to))
            .toList();
    for (List<String> some : groupsOf(names)) {
      Iterator<String> name = some.iterator();
      for (Optional<Shipment> head : Attempts.atOnce(some, each -> headOf(each, warn))) {
        String own = name.next();
        head.ifPresent(intact -> visit.accept(own, intact));
      }
    }
  }

  private Optional<Shipment> headOf(String name, Consumer<String> warn) throws IOException {
    try (InputStream in = open(name)) {
      return Optional.of(Shipment.read(in));
    } catch (ObjectStore.UndecryptableException damaged) {
      warn.accept(damaged.getMessage() + ", so it is left out.");
      return Optional.empty();
    }
  }

  /** Gives the batches of these steps, and downloads a few ahead. */
  public ReplayPlan.Source sourceOf(List<ReplayPlan.Step> steps) {
    Iterator<ReplayPlan.Step> unread = steps.iterator();
    Queue<Future<List<byte[]>>> reading = new ArrayDeque<>();
    return next -> {
      while (reading.size() < STEPS_AHEAD && unread.hasNext()) {
        ReplayPlan.Step step = unread.next();
        FutureTask<List<byte[]>> download = new FutureTask<>(() -> batchesOf(step));
        Thread.startVirtualThread(download);
        reading.add(download);
      }
      return Attempts.resultOf(reading.remove());
    };
  }

  private List<byte[]> batchesOf(ReplayPlan.Step step) throws IOException {
    for (Iterator<String> copies = step.objects().iterator(); ; ) {
      String name = copies.next();
      try (InputStream in = open(name)) {
        return Shipment.batchesIn(in, step.link());
      } catch (ObjectStore.UndecryptableException damaged) {
        if (!copies.hasNext()) {
          throw withAdvice(damaged, name, step);
        }
      }
    }
  }

  private IOException withAdvice(IOException damaged, String name, ReplayPlan.Step step)
      throws IOException {
    try (InputStream in = open(name)) {
      long cut = Math.min(Shipment.intactUpTo(in), step.link().from().cut());
      return new IOException(
          "%s. The damage comes after --at %s"
              .formatted(damaged.getMessage(), Instant.ofEpochMilli(cut)),
          damaged);
    }
  }

  /** Deletes what holds nothing from after that cut. */
  void deleteUpTo(long cut) throws IOException {
    if (cut == 0) {
      return;
    }
    List<String> old =
        namesFrom("", Shipment.namesFrom(cut)).stream()
            .filter(name -> Shipment.mayLieBetween(name, 0, cut))
            .toList();
    for (List<String> some : groupsOf(old)) {
      var unused =
          Attempts.atOnce(
              some,
              name -> {
                objects.delete(FOLDER + name);
                return name;
              });
    }
  }

  private InputStream open(String name) throws IOException {
    return objects.get(FOLDER + name, FOLDER + name);
  }

  private List<String> namesFrom(String from, String to) throws IOException {
    return objects.list(FOLDER, FOLDER + from, FOLDER + to).stream()
        .map(path -> path.substring(FOLDER.length()))
        .toList();
  }

  private static List<List<String>> groupsOf(List<String> names) {
    return IntStream.range(0, Math.ceilDiv(names.size(), AT_ONCE))
        .mapToObj(i -> names.subList(i * AT_ONCE, Math.min(names.size(), (i + 1) * AT_ONCE)))
        .toList();
  }
}
