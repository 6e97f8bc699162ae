package dev.skald.core.replication;

import dev.skald.core.port.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica's store for snapshots, and knows whether it can give them. After a failure, as on
 * a full disk, it tries again now and then, since a replica that no longer leads is not asked.
 */
final class Exports {
  private static final long RETRY_MILLIS = 5000;

  private final ReplicaContext context;
  private boolean failed;
  private int waiting;
  private long retryAt = Long.MAX_VALUE;

  Exports(ReplicaContext context) {
    this.context = context;
  }

  /** As {@link Store#export}. */
  void make(Consumer<Store.@Nullable Export> done) {
    retryAt = Long.MAX_VALUE;
    waiting++;
    context.store.export(
        made -> {
          waiting--;
          failed = made == null;
          retryAt = failed ? context.now() + RETRY_MILLIS : Long.MAX_VALUE;
          done.accept(made);
        });
  }

  /** Whether the last attempt failed, or one waits behind a checkpoint that keeps failing. */
  boolean failing() {
    return failed || (waiting > 0 && context.store.trouble() != null);
  }

  void tick() {
    if (context.now() >= retryAt) {
      make(
          made -> {
            if (made != null) {
              made.close();
            }
          });
    }
  }
}
