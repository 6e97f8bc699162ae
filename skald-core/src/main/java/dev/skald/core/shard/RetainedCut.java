package dev.skald.core.shard;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's files as they were at one cut, until a backup has copied them. */
public final class RetainedCut {
  /** A backup must ask about a cut more often than this, to be sure of keeping it. */
  public static final long SHORTEST_LEASE_MILLIS = 8000;

  private final long number;
  private @Nullable ShardCut description;
  private Store.@Nullable Export files;
  private long askedAt;
  private boolean discarded;

  /** The store must just have been given a checkpoint at that position. */
  RetainedCut(ShardCut cut, Position position, Store store, long millis) {
    number = cut.number();
    askedAt = millis;
    // A store works in order, so this sees that checkpoint and no later one.
    store.export(
        export -> {
          files = export;
          if (export == null || discarded || !export.position().equals(position)) {
            discard();
          } else {
            description =
                new ShardCut(
                    number,
                    cut.shard(),
                    cut.end(),
                    cut.node(),
                    cut.time(),
                    export.parts(),
                    cut.mark());
          }
        });
  }

  boolean is(long wanted) {
    return !discarded && number == wanted;
  }

  boolean isDiscarded() {
    return discarded;
  }

  long askedAt() {
    return askedAt;
  }

  void renew(long millis) {
    askedAt = millis;
  }

  /** The kept cut, once it has been saved. */
  public Optional<ShardCut> description() {
    return Optional.ofNullable(description);
  }

  /** Gives bytes of one of the cut's files, or null if they can't be had. */
  public void read(int part, long offset, int length, Consumer<byte @Nullable []> done) {
    if (files != null) {
      files.read(part, offset, length, done);
    } else {
      done.accept(null);
    }
  }

  public void discard() {
    if (files != null) {
      files.close();
    }
    files = null;
    description = null;
    discarded = true;
  }
}
