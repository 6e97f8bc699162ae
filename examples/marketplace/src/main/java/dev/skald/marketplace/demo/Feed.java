package dev.skald.marketplace.demo;

import dev.skald.client.FeedPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;

/** Follows one type's feed of changes, with a cursor for each shard. */
final class Feed<T> {
  private final Function<String, FeedPage<T>> pageAfter;
  private List<String> cursors;

  Feed(List<String> cursors, Function<String, FeedPage<T>> pageAfter) {
    this.cursors = cursors;
    this.pageAfter = pageAfter;
  }

  /** Gives all that has happened since the last poll. */
  List<T> poll() {
    List<T> entries = new ArrayList<>();
    List<String> caughtUp = new ArrayList<>();
    Deque<String> behind = new ArrayDeque<>(cursors);
    while (!behind.isEmpty()) {
      FeedPage<T> page = pageAfter.apply(behind.remove());
      entries.addAll(page.entries());
      (page.caughtUp() ? caughtUp : behind).addAll(page.next());
    }
    cursors = caughtUp;
    return entries;
  }
}
