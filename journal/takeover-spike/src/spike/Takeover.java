package spike;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.rocksdb.*;

/** Makes what a follower holds when its leader dies, and times the takeover. See the README. */
public final class Takeover {
  /** One survivor takes two shards at once, and all the steps in flight. */
  private static final int SHARDS = 2, IN_FLIGHT = 300_000 / SHARDS;

  /** A follower that applies each record is taken to be this far behind: about 50 ms. */
  private static final int LAG_BYTES = 500_000;

  public static void main(String[] args) throws Exception {
    RocksDB.loadLibrary();
    switch (args[0]) {
      case "make" -> {
        for (int shard = 0; shard < SHARDS; shard++) {
          make(args[1] + "/" + shard, shard, args[2], Integer.parseInt(args[3]) << 20, Integer.parseInt(args[4]));
        }
      }
      case "take" -> take(args[1], args[2], args[3].equals("warm"));
      case "follow" -> follow(Integer.parseInt(args[1]) << 20);
      default -> throw new IllegalArgumentException(args[0]);
    }
    System.exit(0);
  }

  private static Options options() {
    return new Options().setCreateIfMissing(true).setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setCompactionStyle(CompactionStyle.UNIVERSAL).setUseDirectReads(Boolean.getBoolean("directReads"))
        .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)).setBlockSize(8192));
  }

  /** Checkpoints a history every {@code tail} bytes, and leaves that much unsaved at its end. */
  private static void make(String dir, int seed, String scene, int tail, int objects) throws Exception {
    Traffic traffic = new Traffic(seed);
    traffic.spills = scene.startsWith("spill");
    traffic.toStick = scene.equals("steady") ? 0 : IN_FLIGHT;
    while (traffic.stuck.size() < traffic.toStick || traffic.log.at < 2 * tail) {
      traffic.writeBatch();
    }
    if (scene.equals("retrying") || scene.equals("spilled")) {
      for (int batch = 0; traffic.spills && batch < 600; batch++) {
        traffic.writeBatch();
      }
      int start = traffic.log.at;
      for (int retried = 0; traffic.log.at - start < tail; traffic.writeBatch()) {
        for (; retried < Math.min(IN_FLIGHT, 1.1 * IN_FLIGHT * (traffic.log.at - start) / tail); retried++) {
          traffic.retry(traffic.stuck.get(retried));
        }
      }
    }
    byte[] log = traffic.log.bytes;
    int end = traffic.log.at, saved = 1;
    Files.createDirectories(Path.of(dir));
    try (RocksDB store = RocksDB.open(options(), dir + "/store")) {
      fill(store, dir, objects);
      while (saved < end - tail) {
        int next = recordAt(log, saved, Math.min(saved + tail, end - tail));
        Ledger ledger = new Ledger(log, store, true);
        ledger.apply(saved, next);
        checkpoint(store, dir, ledger.changes());
        saved = next;
      }
    }
    Ledger leader = new Ledger(log, null, false);
    leader.apply(1, end);
    Files.write(Path.of(dir, "tail"), Arrays.copyOfRange(log, saved - 1, end));
    Files.writeString(Path.of(dir, "digest"), "" + digest(leader));
  }

  private static int recordAt(byte[] log, int from, int least) {
    Buf in = new Buf(log, from);
    while (in.at < least) {
      in.u8();
      in.skip();
    }
    return in.at;
  }

  private static void fill(RocksDB store, String dir, int objects) throws RocksDBException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] state = new byte[48];
    try (SstFileWriter file = new SstFileWriter(new EnvOptions(), options())) {
      file.open(dir + "/next.sst");
      for (long i = 0; i < objects; i++) {
        random.nextBytes(state);
        file.put(ByteBuffer.allocate(13).put(Ledger.OBJECT).putInt((int) ((i << 32) / objects)).putLong(i).array(), state);
      }
      file.finish();
    }
    store.ingestExternalFile(List.of(dir + "/next.sst"), new IngestExternalFileOptions().setMoveFiles(true));
  }

  private static void checkpoint(RocksDB store, String dir, List<Ledger.Change> changes) throws RocksDBException {
    changes.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    try (SstFileWriter file = new SstFileWriter(new EnvOptions(), options())) {
      file.open(dir + "/next.sst");
      for (Ledger.Change change : changes) {
        if (change.value() == null) {
          file.delete(change.key());
        } else {
          file.put(change.key(), change.value());
        }
      }
      file.finish();
    }
    store.ingestExternalFile(List.of(dir + "/next.sst"), new IngestExternalFileOptions().setMoveFiles(true));
  }

  /** Of all running work: sagas with their calls, steps' keys, parcels and marks. */
  private static long digest(Ledger ledger) throws RocksDBException {
    long sum = 0;
    Set<ByteBuffer> changed = new HashSet<>();
    for (Ledger.Change change : ledger.changes()) {
      if (change.key()[0] >= Ledger.SAGA) {
        changed.add(ByteBuffer.wrap(change.key()));
        sum += change.value() == null ? 0 : hash(change.key(), change.value());
      }
    }
    if (ledger.store != null) {
      try (RocksIterator rows = ledger.store.newIterator()) {
        for (rows.seek(new byte[] {Ledger.SAGA}); rows.isValid(); rows.next()) {
          sum += changed.contains(ByteBuffer.wrap(rows.key())) ? 0 : hash(rows.key(), rows.value());
        }
      }
    }
    return sum;
  }

  private static long hash(byte[] key, byte[] value) {
    return (Arrays.hashCode(key) | 1L) * (Arrays.hashCode(value) * 0x9E3779B97F4A7C15L + 1);
  }

  private static void take(String dir, String mode, boolean warm) throws Exception {
    List<Callable<long[]>> takeovers = new ArrayList<>();
    List<Ledger> ledgers = new ArrayList<>();
    for (int i = 0; warm && i < 3; i++) {
      Traffic other = new Traffic(99);
      while (other.log.at < 16 << 20) {
        other.writeBatch();
      }
      Ledger earlier = new Ledger(other.log.bytes, null, mode.equals("index"));
      earlier.apply(1, other.log.at);
      earlier.changes();
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      byte[] log = Files.readAllBytes(Path.of(dir, shard + "/tail"));
      Ledger ledger = new Ledger(log, RocksDB.openReadOnly(options(), dir + "/" + shard + "/store"), mode.equals("index"));
      int from = mode.equals("apply") ? recordAt(log, 1, log.length - LAG_BYTES) : 1;
      ledger.apply(1, from);
      ledger.storeReads = 0;
      ledgers.add(ledger);
      takeovers.add(() -> {
        ledger.apply(from, log.length);
        long ready = System.nanoTime(), reads = ledger.storeReads;
        for (Map.Entry<Long, Ledger.Touched> each : ledger.sagas.entrySet()) {
          ledger.load(each.getKey(), each.getValue());
        }
        return new long[] {ready, System.nanoTime(), reads};
      });
    }
    System.gc();
    long began = System.nanoTime(), ready = 0, loaded = 0, reads = 0;
    for (Future<long[]> each : Executors.newFixedThreadPool(SHARDS).invokeAll(takeovers)) {
      ready = Math.max(ready, each.get()[0] - began);
      loaded = Math.max(loaded, each.get()[1] - began);
      reads += each.get()[2];
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      if (!Files.readString(Path.of(dir, shard + "/digest")).equals("" + digest(ledgers.get(shard)))) {
        throw new AssertionError("The replay did not reach the leader's state");
      }
    }
    System.out.printf("%d/%d/%d", ready / 1_000_000, loaded / 1_000_000, reads);
  }

  /** The CPU that one copy of a checkout costs, on a node that follows six shards. */
  private static void follow(int generation) throws Exception {
    List<Traffic> shards = new ArrayList<>();
    List<List<Integer>> ends = new ArrayList<>();
    for (int shard = 0; shard < 6; shard++) {
      Traffic traffic = new Traffic(shard);
      ends.add(new ArrayList<>(List.of(1)));
      while (shard == 0 ? traffic.log.at < generation : ends.getLast().size() < ends.getFirst().size()) {
        traffic.writeBatch();
        ends.getLast().add(traffic.log.at);
      }
      traffic.log.bytes = Arrays.copyOf(traffic.log.bytes, traffic.log.at);
      shards.add(traffic);
    }
    System.out.printf("%d B a checkout; us in records+changes:", shards.getFirst().log.at / shards.getFirst().checkouts);
    var threads = ManagementFactory.getThreadMXBean();
    for (String mode : List.of("apply", "replay", "index")) {
      long[] records = new long[9], changes = new long[9];
      for (int run = 0; run < records.length; run++) {
        List<Ledger> ledgers = shards.stream().map(each -> new Ledger(each.log.bytes, null, mode.equals("index"))).toList();
        int batches = ends.getFirst().size() - 1, stride = mode.equals("apply") ? 1 : batches;
        long began = threads.getCurrentThreadCpuTime();
        for (int batch = 0; batch < batches; batch += stride) {
          for (int shard = 0; shard < ledgers.size(); shard++) {
            ledgers.get(shard).apply(ends.get(shard).get(batch), ends.get(shard).get(batch + stride));
          }
        }
        long applied = threads.getCurrentThreadCpuTime();
        for (Ledger ledger : ledgers) {
          ledger.changes();
        }
        records[run] = applied - began;
        changes[run] = threads.getCurrentThreadCpuTime() - applied;
      }
      Arrays.sort(records);
      Arrays.sort(changes);
      double perMicro = 6000.0 * shards.getFirst().checkouts;
      System.out.printf(" %s %.2f+%.2f", mode, records[4] / perMicro, changes[4] / perMicro);
    }
    System.out.println();
  }
}
