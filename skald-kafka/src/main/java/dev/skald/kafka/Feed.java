package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Follows one type's changes on all shards, and reads a bounded number of pages ahead. */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final int MAX_PAGES = 16;
  private static final int PAGE_SIZE = 1000;
  private static final long IDLE_MILLIS = 100;
  private static final long RETRY_MILLIS = 1000;

  /** {@code object} is a hint: the key of one that its shard had, by which to find the leader. */
  private record Cursor(String text, String object, long dueNanos) {}

  private record Page(Cursor cursor, Future<JsonNode> answer) {}

  private final Transport transport;
  private final String type;
  private final Set<String> place = new LinkedHashSet<>();
  private final Queue<Cursor> resting =
      new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
  private final BlockingQueue<Page> arrived = new LinkedBlockingQueue<>();
  private int asked;

  Feed(Transport transport, String type, List<String> cursors) {
    this.transport = transport;
    this.type = type;
    cursors.forEach(cursor -> follow(cursor, "", 0));
  }

  /** The cursors of the feed's present end, or none if the cluster can't say just now. */
  static List<String> end(Transport transport, String type) throws InterruptedException {
    try {
      return next(transport.send(HttpCall.of("GET", "v1", "changes", type)).get());
    } catch (ExecutionException failure) {
      failUnlessPassing(type, Outcome.of(failure));
      return List.of();
    }
  }

  /** The key of an entry's object, or its saga's id. */
  static String keyOf(JsonNode entry) {
    return entry.required(entry.has("object") ? "object" : "id").asString();
  }

  /** The cursors just after all the entries that {@link #read} has returned. */
  List<String> place() {
    return List.copyOf(place);
  }

  /** Waits briefly, and returns the entries of whichever pages have come. */
  List<JsonNode> read() throws InterruptedException {
    ask();
    List<JsonNode> entries = new ArrayList<>();
    for (Page page = arrived.poll(IDLE_MILLIS / 2, TimeUnit.MILLISECONDS);
        page != null;
        page = arrived.poll()) {
      asked--;
      take(page, entries);
    }
    ask();
    return entries;
  }

  private void ask() {
    while (asked < MAX_PAGES
        && !resting.isEmpty()
        && System.nanoTime() - resting.element().dueNanos >= 0) {
      Cursor cursor = resting.remove();
      HttpCall call = HttpCall.of("GET", "v1", "changes", type).page(cursor.text, PAGE_SIZE);
      CompletableFuture<JsonNode> answer =
          transport.send(cursor.object.isEmpty() ? call : call.near(type, cursor.object));
      answer.whenComplete((body, failure) -> arrived.add(new Page(cursor, answer)));
      asked++;
    }
  }

  private void take(Page page, List<JsonNode> entries) throws InterruptedException {
    String object = page.cursor.object;
    try {
      JsonNode answer = page.answer.get();
      for (JsonNode entry : answer.required("entries")) {
        entries.add(entry);
        object = keyOf(entry);
      }
      place.remove(page.cursor.text);
      for (String cursor : next(answer)) {
        follow(cursor, object, answer.path("caughtUp").asBoolean(false) ? IDLE_MILLIS : 0);
      }
    } catch (ExecutionException failure) {
      failUnlessPassing(type, Outcome.of(failure));
      follow(page.cursor.text, object, RETRY_MILLIS);
    }
  }

  private void follow(String cursor, String object, long afterMillis) {
    place.add(cursor);
    resting.add(
        new Cursor(cursor, object, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(afterMillis)));
  }

  private static List<String> next(JsonNode answer) {
    return answer.required("next").valueStream().map(JsonNode::asString).toList();
  }

  private static void failUnlessPassing(String type, Outcome outcome) {
    if (!outcome.passing()) {
      throw new ConnectException("Can't follow the changes to " + type + ". " + outcome);
    }
    LOG.warn("Still trying to read the changes to {}, which got status {}", type, outcome);
  }
}
