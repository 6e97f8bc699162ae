package dev.skald.node.backup;

import dev.skald.core.archive.Chains;
import dev.skald.core.backup.Cuts;
import dev.skald.model.wire.Bytes;
import dev.skald.node.backup.BackupStore.Contents;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds how far the bucket can really be restored, by following its chains as a restore does. Each
 * head is read once. Later rounds only list the names, and start again if those have changed.
 */
final class ArchiveAudit {
  /** The chains from that backup, which were whole when the names before them had this digest. */
  private record Followed(Contents base, Chains chains, long digest) {}

  private @Nullable Followed followed;

  /** The latest time up to {@code claimed} that a restore would reach, or 0 if it would fail. */
  long reachOf(BackupBucket bucket, long claimed) throws IOException {
    Optional<Contents> base = bucket.lastIntact();
    long found = base.isPresent() ? reachFrom(base.get(), bucket, claimed) : 0;
    // A later backup may have pruned what was being looked at.
    return found >= claimed || !bucket.lastIntact().equals(base) ? claimed : found;
  }

  private long reachFrom(Contents base, BackupBucket bucket, long claimed) throws IOException {
    if (!new HashSet<>(bucket.list(BackupStore.FILES)).containsAll(base.files())) {
      return 0;
    }
    long cut = base.moment();
    if (cut >= claimed || Chains.cutOf(base.cuts()).isEmpty()) {
      return cut;
    }
    Archive archive = bucket.archive();
    Followed before = followed;
    followed = null;
    boolean goesOn =
        before != null
            && before.base.equals(base)
            && before.digest == digestOf(archive, cut, before.chains.start() + 1);
    Chains chains = before != null && goesOn ? before.chains : new Chains(base.cuts());
    long target = Math.max(chains.start(), Cuts.secondOf(claimed));
    // First, so that what goes while the heads are read shows in the next round.
    long digest =
        before != null && goesOn
            ? before.digest + digestOf(archive, chains.start() + 1, target + 1)
            : digestOf(archive, cut, target + 1);
    Runnable settle = () -> chains.settle(Math.min(target, chains.latest()));
    var unused = new ArchiveSurvey(archive, chains, target, damaged -> {}).run(1, settle);
    if (chains.latest() < target) {
      return chains.latest();
    }
    settle.run();
    followed = new Followed(base, chains, digest);
    return claimed;
  }

  /** Of the names whose last cut is from {@code start}, and before {@code end}. */
  private static long digestOf(Archive archive, long start, long end) throws IOException {
    long[] sum = {0};
    archive.listBetween(start, end, name -> sum[0] += Bytes.mix(name.hashCode()));
    return sum[0];
  }
}
