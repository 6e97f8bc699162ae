package dev.skald.node.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a {@link Replay} needs, in a temporary file. An object has many shards'
 * segments, and shards are replayed one after another, so this is what lets each be read once.
 */
public final class Spool implements ReplayPlan.Source, AutoCloseable {
  private record Place(long offset, int length) {}

  /** What could be read of an object, and any damage that hid the segments after that cut. */
  private record Download(
      String name, Map<Segment.Link, Place> segments, @Nullable IOException damage, long intact) {}

  /** Planning has dealt with what the nodes ran. */
  private static final Shipment.Program ANY = new Shipment.Program(0, 0);

  private final Archive archive;
  private final Replay replay;
  private final Chains chains;
  private final FileChannel file;
  private final AtomicLong size = new AtomicLong();
  private final Map<Segment.Link, Place> places = new HashMap<>();

  /** From each shard that is replayed to the one in the backup that it began as. */
  private final NavigableMap<Integer, Integer> origins = new TreeMap<>();

  /** To each shard that is replayed. */
  private final List<Chains.Way> ways = new ArrayList<>();

  private final BitSet sources;
  private final Set<String> downloaded = new HashSet<>();
  private @Nullable Download firstDamaged;

  private Spool(Archive archive, List<ShardCut> base, Replay replay, FileChannel file) {
    this.archive = archive;
    this.replay = replay;
    this.file = file;
    chains = new Chains(base);
    sources = BitSet.valueOf(replay.sources());
    for (ReplayPlan shard : replay.shards()) {
      if (shard.cut().mark() != null) {
        origins.put(shard.cut().shard(), base.get(shard.base()).shard());
        ways.add(chains.wayTo(shard));
      }
    }
  }

  /** The file is made in {@code folder}, and has no name there once it is open. */
  public static Spool download(Archive archive, List<ShardCut> base, Replay replay, Path folder)
      throws IOException {
    Path path = Files.createTempFile(folder, "archive", ".tmp");
    Spool spool =
        new Spool(archive, base, replay, FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
    try {
      if (!spool.ways.isEmpty()) {
        spool.downloadIndexed();
        spool.downloadMissing();
      }
      return spool;
    } catch (IOException | RuntimeException failure) {
      spool.close();
      throw failure;
    }
  }

  /** The archive's own listing has every node's objects, and is twenty times the index's. */
  private void downloadIndexed() throws IOException {
    long last = Shipment.lastCutOf(replay.lastObject());
    try (Requests<Optional<Download>> requests = new Requests<>(got -> got.ifPresent(this::add))) {
      for (String name : archive.index().namesOf(sources, chains.start(), last)) {
        if (wants(name)) {
          requests.add(name, this::readIfThere);
        }
      }
      requests.finish();
    }
  }

  private Optional<Download> readIfThere(String name) {
    try {
      return Optional.of(read(name));
    } catch (IOException perhapsGone) {
      return Optional.empty(); // If it is needed and the listing has it, it is read again.
    }
  }

  /** Lists the archive from wherever a way stops, until every way has passed the listing. */
  private void downloadMissing() throws IOException {
    try (Requests<Download> requests = new Requests<>(this::add)) {
      boolean[] passed = {true};
      for (long stop; passed[0] && (stop = firstStop()) < Long.MAX_VALUE; requests.finish()) {
        passed[0] = false;
        archive.listFrom(
            Shipment.namesFrom(stop),
            name -> {
              if (downloaded.contains(name)) {
                requests.finish();
                passed[0] = firstStop() > Shipment.lastCutOf(name);
              } else if (wants(name)) {
                requests.add(name, this::read);
              }
              return !passed[0] && name.compareTo(replay.lastObject()) < 0;
            });
      }
    }
  }

  private long firstStop() {
    return ways.stream().flatMapToLong(way -> way.follow().stream()).min().orElse(Long.MAX_VALUE);
  }

  private boolean wants(String name) {
    return Shipment.mayLieBetween(name, chains.start(), replay.cut())
        && name.compareTo(replay.lastObject()) <= 0
        && sources.get(Shipment.sourceOf(name));
  }

  /** A shard's forebears all have ids from its origin's up to its own. */
  private boolean needs(Segment.Link link) {
    Map.Entry<Integer, Integer> heir = origins.ceilingEntry(link.shard());
    return heir != null && heir.getValue() <= link.shard() && link.from().cut() < replay.cut();
  }

  private Download read(String name) throws IOException {
    Map<Segment.Link, Place> segments = new HashMap<>();
    Queue<Segment.Link> unread = new ArrayDeque<>();
    try (InputStream in = archive.open(name)) {
      for (unread.addAll(Shipment.read(in).links()); !unread.isEmpty(); unread.remove()) {
        List<byte[]> batches = Shipment.readBatches(in, unread.element());
        if (needs(unread.element())) {
          segments.put(unread.element(), write(batches));
        }
      }
      return new Download(name, segments, null, Long.MAX_VALUE);
    } catch (ObjectStore.UndecryptableException damaged) {
      long intact =
          unread.stream()
              .mapToLong(link -> link.from().cut())
              .min()
              .orElse(
                  Shipment.firstCutOf(name)); // Its head is damaged, and was planned from a copy.
      return new Download(name, segments, damaged, intact);
    }
  }

  private Place write(List<byte[]> batches) throws IOException {
    Output out = new Output(1024);
    ByteBuffer bytes = ByteBuffer.wrap(out.list(batches, out::bytes).toBytes());
    Place place = new Place(size.getAndAdd(bytes.remaining()), bytes.remaining());
    while (bytes.hasRemaining()) {
      file.write(bytes, place.offset + bytes.position());
    }
    return place;
  }

  private void add(Download object) {
    downloaded.add(object.name);
    places.putAll(object.segments);
    object.segments.keySet().forEach(link -> chains.add(object.name, ANY, link));
    if (object.intact < (firstDamaged == null ? Long.MAX_VALUE : firstDamaged.intact)) {
      firstDamaged = object;
    }
  }

  /** That shard of the replay, with its steps. */
  public ReplayPlan withSteps(ReplayPlan shard) throws IOException {
    Optional<ReplayPlan> whole = chains.wayTo(shard).whole();
    if (whole.isPresent()) {
      return whole.get();
    }
    IOException damage = firstDamaged == null ? null : firstDamaged.damage;
    if (firstDamaged == null || damage == null) {
      throw new IOException("The archive has changed since the restore was planned");
    }
    throw new IOException(
        "%s. The damage comes after --at %s"
            .formatted(damage.getMessage(), Instant.ofEpochMilli(firstDamaged.intact)),
        damage);
  }

  @Override
  public List<byte[]> batchesOf(ReplayPlan.Step step) throws IOException {
    Place place = requireNonNull(places.get(step.link()));
    ByteBuffer bytes = ByteBuffer.allocate(place.length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, place.offset + bytes.position()) < 0) {
        throw new EOFException("The archive's temporary file has been cut short");
      }
    }
    return new Input(bytes.array()).list(Input::bytes);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
