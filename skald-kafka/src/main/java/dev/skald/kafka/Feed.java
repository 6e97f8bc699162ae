package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Follows one type's changes on all shards, and reads a bounded number of pages ahead. It does so
 * while Connect writes the last ones, since each read may cost a transaction.
 */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final int MAX_PAGES = 16;
  private static final int PAGE_SIZE = 1000;
  private static final long IDLE_MILLIS = 100;
  private static final long RETRY_MILLIS = 1000;

  /** {@code object} is a hint: the key of one that its shard had, by which to find the leader. */
  private record Cursor(String text, String object, long dueNanos) {}

  /** {@code key} is its object's, or its saga's id. */
  record Entry(String key, String json) {
    static Entry of(JsonNode entry) {
      return new Entry(
          entry.required(entry.has("object") ? "object" : "id").asString(), entry.toString());
    }
  }

  private record Answer(
      List<Entry> entries, List<String> next, boolean caughtUp, boolean afterLoss) {
    static Answer of(JsonNode page) {
      return new Answer(
          page.required("entries").valueStream().map(Entry::of).toList(),
          Feed.next(page),
          page.path("caughtUp").asBoolean(false),
          page.path("afterLoss").asBoolean(false));
    }
  }

  private record Page(Cursor cursor, CompletableFuture<Answer> answer) {}

  private final Transport transport;
  private final String type;
  private final Set<String> place = new LinkedHashSet<>();

  /** Those of {@link #place} beyond which an earlier task may have written, and not saved it. */
  private final Set<String> behind = new HashSet<>();

  private final Queue<Cursor> resting =
      new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
  private final BlockingQueue<Page> arrived = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MAX_PAGES);

  Feed(Transport transport, String type, List<String> cursors) {
    this.transport = transport;
    this.type = type;
    place.addAll(cursors);
    behind.addAll(cursors);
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

  /** The cursors just after all the entries that {@link #read} has returned. */
  List<String> place() {
    return List.copyOf(place);
  }

  /** For a task whose records are saved together with their place. */
  void trustSavedPlace() {
    behind.clear();
  }

  /** Waits briefly, and returns the entries of whichever pages have come. */
  List<Entry> read() throws InterruptedException {
    ask();
    List<Page> pages = new ArrayList<>();
    Page first = arrived.poll(IDLE_MILLIS / 2, TimeUnit.MILLISECONDS);
    if (first != null) {
      pages.add(first);
      arrived.drainTo(pages);
    }
    List<Entry> entries = new ArrayList<>();
    for (Page page : pages) {
      take(page, entries);
    }
    room.release(pages.size());
    ask();
    return entries;
  }

  private synchronized void ask() {
    while (!resting.isEmpty()
        && System.nanoTime() - resting.element().dueNanos >= 0
        && room.tryAcquire()) {
      Cursor cursor = resting.remove();
      HttpCall call = HttpCall.of("GET", "v1", "changes", type).page(cursor.text, PAGE_SIZE);
      CompletableFuture<Answer> answer =
          transport
              .send(cursor.object.isEmpty() ? call : call.near(type, cursor.object))
              .thenApplyAsync(Answer::of);
      answer.whenComplete((body, failure) -> arrive(new Page(cursor, answer)));
    }
  }

  /** A page is queued before its successors are asked for, which keeps each shard's order. */
  private void arrive(Page page) {
    arrived.add(page);
    if (!page.answer.isCompletedExceptionally()) {
      Answer answer = page.answer.join();
      String object = answer.entries.isEmpty() ? page.cursor.object : answer.entries.getLast().key;
      for (String cursor : answer.next) {
        follow(cursor, object, answer.caughtUp ? IDLE_MILLIS : 0);
      }
      ask();
    }
  }

  private void take(Page page, List<Entry> entries) throws InterruptedException {
    try {
      Answer answer = page.answer.get();
      if (behind.remove(page.cursor.text)) {
        if (answer.afterLoss) {
          throw new ConnectException(
              ("Skald may have lost changes to %s that an earlier task wrote after it last saved its"
                      + " place, so the topic may have changes that never happened. As after a 410,"
                      + " stop the connector, delete its offsets, resume it and export again")
                  .formatted(type));
        }
        behind.addAll(answer.caughtUp ? List.of() : answer.next);
      }
      entries.addAll(answer.entries);
      place.remove(page.cursor.text);
      place.addAll(answer.next);
    } catch (ExecutionException failure) {
      failUnlessPassing(type, Outcome.of(failure));
      follow(page.cursor.text, page.cursor.object, RETRY_MILLIS);
    }
  }

  private synchronized void follow(String cursor, String object, long afterMillis) {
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
