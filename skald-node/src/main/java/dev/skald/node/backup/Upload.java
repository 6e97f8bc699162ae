package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One node's part in a backup: it uploads those files of its own cuts that the bucket lacks. */
final class Upload {
  /** Hashing, encrypting and uploading a byte cost about this many times what reading it does. */
  private static final int UPLOAD_WEIGHT = 3;

  record Order(
      String id,
      BucketAccess to,
      int rate,
      List<ShardCut> cuts,
      BackupBucket.Shareable shareable) {}

  record Result(List<BackupStore.Shard> shards, long copiedBytes) {}

  private final Order order;
  private final BackupBucket bucket;
  private final CutReader reader;
  private final CutFiles files;
  private final Consumer<String> note;
  private long copiedBytes;

  private Upload(Order order, BackupBucket bucket, CutReader reader, Consumer<String> note) {
    this.note = note;
    this.order = order;
    this.bucket = bucket;
    this.reader = reader;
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
        bytes -> {
          files.pace(bytes.length);
          awaitPace(cut, bytes);
        },
        note,
        out -> {
          copiedBytes += cut.parts().get(part).size();
          files.transfer(
              cut,
              part,
              bytes -> {
                awaitPace(cut, bytes);
                out.write(bytes);
              });
        });
  }

  private void awaitPace(ShardCut cut, byte[] bytes) throws IOException {
    var unused = Attempts.await(reader.awaitPace(cut.shard(), UPLOAD_WEIGHT * bytes.length));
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
  }
}
