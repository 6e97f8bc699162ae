package dev.skald.core.routing;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's requests for one shard. They travel together, which keeps their order. */
final class RequestGroup {
  /** What a request holds on to besides its body, roughly. */
  private static final int REQUEST_OVERHEAD = 256;

  /** What most requests take in a frame, besides their bodies. */
  private static final int ENCODED_OVERHEAD = 80;

  final ShardSpec range;
  final List<Request> requests;
  final Consumer<List<Response>> done;
  final long submittedAt;
  final int bytes;
  final long waitMillis;
  final boolean repeatable;

  /** Where its latest attempt went, and when. */
  int target;

  long sentAt;
  Gateway.@Nullable Destination destination;
  int redirects;

  /** Whether an attempt went unanswered, and so may have run or may yet. */
  boolean mayHaveRun;

  /** How long it has been held for lack of a leader, not counting since {@link #heldAt}. */
  long heldMillis;

  long heldAt;

  FanOutLimiter.@Nullable Ticket ticket;

  /** Whether its client no longer wants it to wait. */
  BooleanSupplier hurried = () -> false;

  RequestGroup(
      ShardSpec range, List<Request> requests, long submittedAt, Consumer<List<Response>> done) {
    this.range = range;
    this.requests = requests;
    this.submittedAt = submittedAt;
    this.done = done;
    int size = 0;
    int longestWait = 0;
    boolean all = true;
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      size += REQUEST_OVERHEAD + request.body().length;
      longestWait = Math.max(longestWait, request.waitMillis());
      all &= request.repeatable();
    }
    bytes = size;
    waitMillis = longestWait;
    repeatable = all;
  }

  /**
   * Divides requests by shard. {@code done} gets all their answers, in order, once every group has
   * its own. A request that already has an answer in {@code responses} joins no group.
   */
  static List<RequestGroup> byShard(
      Topology topology,
      List<Request> requests,
      Response[] responses,
      HeldAnswers held,
      long submittedAt,
      Consumer<List<Response>> done) {
    Map<Integer, Part> parts = new LinkedHashMap<>();
    for (int i = 0; i < requests.size(); i++) {
      if (responses[i] == null) {
        int shard = topology.ordinalOf(requests.get(i).hash());
        parts.computeIfAbsent(shard, any -> new Part()).add(i, requests.get(i));
      }
    }
    int[] unanswered = {parts.size()};
    long[] heldBytes = {0};
    List<RequestGroup> groups = new ArrayList<>(parts.size());
    parts.forEach(
        (shard, part) -> {
          Consumer<List<Response>> gather =
              answers -> {
                List<Response> kept = held.hold(part.requests, answers, part.positions[0] == 0);
                heldBytes[0] += HeldAnswers.sizeOf(kept);
                for (int i = 0; i < kept.size(); i++) {
                  responses[part.positions[i]] = kept.get(i);
                }
                if (--unanswered[0] == 0) {
                  held.release(heldBytes[0]);
                  done.accept(Arrays.asList(responses));
                }
              };
          groups.add(
              new RequestGroup(topology.shards().get(shard), part.requests, submittedAt, gather));
        });
    return groups;
  }

  /** One shard's requests, and where each stands among its client's. */
  private static final class Part {
    final List<Request> requests = new ArrayList<>();
    int[] positions = new int[8];

    void add(int position, Request request) {
      if (requests.size() == positions.length) {
        positions = Arrays.copyOf(positions, 2 * positions.length);
      }
      positions[requests.size()] = position;
      requests.add(request);
    }
  }

  /** Roughly the size of its frame. */
  int encodedBytes() {
    return bytes - (REQUEST_OVERHEAD - ENCODED_OVERHEAD) * (requests.size() - 1);
  }

  /** The same group, before it is sent, which leaves its place once it has been answered. */
  RequestGroup pacedBy(FanOutLimiter.Ticket place, HeldAnswers held) {
    Consumer<List<Response>> leave =
        answers -> {
          held.learn(requests, answers);
          place.leave();
        };
    RequestGroup paced = new RequestGroup(range, requests, submittedAt, done.andThen(leave));
    paced.ticket = place;
    paced.hurried = hurried;
    return paced;
  }

  /** Whether a shard must remember any other copy of it, or this one would take effect again. */
  boolean needsMemory() {
    return requests.stream()
        .anyMatch(
            request ->
                request instanceof Request.Addressed && request.writes() && request.repeatable());
  }

  int shard() {
    return range.id();
  }

  /** Sending a request again does not lengthen its wait. */
  List<Request> requestsAt(long now) {
    long waited = waitMillis > 0 && hurried.getAsBoolean() ? waitMillis : now - submittedAt;
    return waitMillis == 0 || waited == 0
        ? requests
        : requests.stream().map(request -> request.afterWaiting(waited)).toList();
  }
}
