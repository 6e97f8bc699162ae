package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One node's part in a backup: it uploads those files of its own cuts that the bucket lacks. */
final class Upload {
  private static final int RESTS_A_READ = 10;

  /** So that a backup ends even on a node that is always busy. */
  private static final long LONGEST_REST_NANOS = 100_000_000;

  record Order(
      String id,
      BucketAccess to,
      int rate,
      List<ShardCut> cuts,
      BackupBucket.Shareable shareable) {}

  record Result(List<BackupStore.Shard> shards, long copiedBytes) {}

  private final Order order;
  private final BackupBucket bucket;
  private final CutFiles files;
  private final Consumer<String> note;
  private long copiedBytes;

  private Upload(Order order, BackupBucket bucket, CutReader reader, Consumer<String> note) {
    this.note = note;
    this.order = order;
    this.bucket = bucket;
    files = new CutFiles(new OwnCuts(reader), order.cuts(), order.rate());
  }

  static Result run(Order order, String cluster, CutReader reader, Consumer<String> note)
      throws IOException {
    try (BackupBucket bucket = BackupBucket.forWriting(order.to(), cluster)) {
      Upload upload = new Upload(order, bucket, reader, note);
      List<BackupStore.Shard> shards = upload.files.copyEach(upload::copy);
      return new Result(shards, upload.copiedBytes);
    } finally {
      order.cuts().forEach(cut -> reader.release(cut.shard(), cut.number()));
    }
  }

  private List<String> copy(ShardCut cut) throws IOException {
    List<String> names = new ArrayList<>();
    for (int part = 0; part < cut.parts().size(); part++) {
      names.add(copy(cut, part));
    }
    return names;
  }

  private String copy(ShardCut cut, int part) throws IOException {
    return bucket.shareOrAdd(
        files.hashOf(cut, part),
        cut.number(),
        order.shareable(),
        bytes -> files.pace(bytes.length),
        note,
        out -> {
          copiedBytes += cut.parts().get(part).size();
          files.transfer(cut, part, out::write);
        });
  }

  /** A read passes through its shard's loop, so it is slow if that, the CPU or the disk is busy. */
  static long restAfter(long readNanos) {
    return Math.min(RESTS_A_READ * readNanos, LONGEST_REST_NANOS);
  }

  private record OwnCuts(CutReader reader) implements CutFiles.Source {
    @Override
    public byte[] read(ShardCut cut, int part, long offset, int length) throws IOException {
      return Attempts.await(reader.read(cut.shard(), cut.number(), part, offset, length));
    }

    @Override
    public void renew(ShardCut cut) throws IOException {
      var unused = Attempts.await(reader.describe(cut.shard(), cut.number()));
    }

    @Override
    public void release(ShardCut cut) {
      reader.release(cut.shard(), cut.number());
    }

    @Override
    public boolean hasLost(ShardCut cut) {
      try {
        renew(cut);
        return false;
      } catch (IOException gone) {
        return true;
      }
    }

    @Override
    public long restNanos(long tookNanos) {
      return restAfter(tookNanos);
    }
  }
}
