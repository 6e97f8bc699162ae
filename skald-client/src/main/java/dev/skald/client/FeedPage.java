package dev.skald.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One shard's next part of the feed of changes, oldest first.
 *
 * @param next the cursors that replace the one given; two if the shard has split
 * @param caughtUp whether there is nothing more for now
 */
public record FeedPage<T>(List<T> entries, List<String> next, boolean caughtUp) {
  /**
   * One turn of an object.
   *
   * @param state what the turn left, if the feed has it
   * @param error why the cluster's build can't read that state, if it can't
   */
  public record Change<S>(
      String key, JournalPage.Entry entry, Optional<S> state, Optional<String> error) {}

  /** How a saga ended. */
  public record Ended(String id, Instant startedAt, Instant endedAt, SagaStatus status) {}
}
