package dev.skald.core.leader;

import dev.skald.core.metrics.Workload;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Observer;
import dev.skald.core.request.JsonObject;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.model.catalog.Address;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work that one replica's leaders have stopped because Skald can't read its own data. None of
 * this is stored, since each leader finds it afresh, and a mended release finds nothing.
 */
public final class UnreadableWork {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadableWork.class);

  /** Each try drops a batch, as a change of leader does, and can only fail in the same way. */
  private static final long REST_MILLIS = 600_000;

  private static final long LISTED_MILLIS = REST_MILLIS + 60_000;
  private static final int MOST_LISTED = 20;
  private static final String ROW = "row";

  /**
   * The number of any queue of clients' requests. Those go with their leader, so it never rests.
   */
  static final int REQUESTS = -1;

  private record Subject(Address owner, String what) {}

  private record Stoppage(String reason, long since, long failures, long lastMillis) {}

  private final Loop loop;
  private final Observer observer;
  private final Address shard;
  private final Map<Subject, Stoppage> listed = new LinkedHashMap<>();
  private final Map<Integer, Long> restsUntil = new HashMap<>();
  private boolean blamed;

  public UnreadableWork(int shard, Loop loop, Observer observer) {
    this.shard = new Address("shard", String.valueOf(shard));
    this.loop = loop;
    this.observer = observer;
  }

  /** Lists a row that is not known to be any one object's or saga's. */
  public void report(UnreadableRowException cause) {
    report(shard, cause);
  }

  void report(Address owner, UnreadableRowException cause) {
    report(new Subject(owner, ROW), cause);
    observer.unreadable(cause);
  }

  /** Lists a channel that can't go on. */
  void report(String channel, RuntimeException cause) {
    report(new Subject(shard, channel), cause);
  }

  void clear(String channel) {
    listed.remove(new Subject(shard, channel));
  }

  private void report(Subject subject, RuntimeException cause) {
    forgetOld();
    Stoppage earlier = listed.get(subject);
    if (earlier == null && listed.size() == MOST_LISTED) {
      return;
    } else if (earlier == null) {
      LOG.error(
          "Shard {} has stopped work that needs unreadable data. That is a bug in Skald.",
          shard.key(),
          cause.getCause());
      earlier = new Stoppage("", loop.wallMillis(), 0, 0);
    }
    listed.put(
        subject,
        new Stoppage(
            String.valueOf(cause.getMessage()),
            earlier.since,
            earlier.failures + 1,
            loop.millis()));
  }

  private void forgetOld() {
    listed.values().removeIf(each -> loop.millis() - each.lastMillis > LISTED_MILLIS);
  }

  /** The leader's queue of that number has met an unreadable row, which may be its first work's. */
  void rest(int queue) {
    blamed = true;
    if (queue != REQUESTS) {
      restsUntil.put(queue, loop.millis() + REST_MILLIS);
    }
  }

  /** Says, once, that a queue has met the latest row, so that a new leader need not meet it too. */
  public boolean takeBlamed() {
    boolean was = blamed;
    blamed = false;
    return was;
  }

  boolean rests(int queue) {
    return !restsUntil.isEmpty() && loop.millis() < restsUntil.getOrDefault(queue, Long.MIN_VALUE);
  }

  /** As items of the list of stalled work. */
  List<JsonObject> describe() {
    forgetOld();
    return listed.entrySet().stream()
        .map(each -> describe(each.getKey(), each.getValue()))
        .toList();
  }

  private static JsonObject describe(Subject subject, Stoppage stoppage) {
    return new JsonObject()
        .text("type", subject.owner.type())
        .text("key", subject.owner.key())
        .text("what", "unreadable " + subject.what)
        .text("reason", stoppage.reason)
        .number("since", stoppage.since)
        .number("failures", stoppage.failures);
  }

  /** As one cause of stalled work, or none. */
  List<Workload.Stalled> count() {
    forgetOld();
    return listed.values().stream()
        .map(Stoppage::since)
        .min(Long::compare)
        .map(
            since ->
                new Workload.Stalled(
                    shard.type(),
                    "unreadable",
                    "",
                    "stored data can't be read",
                    listed.size(),
                    since))
        .stream()
        .toList();
  }
}
