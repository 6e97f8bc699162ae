package dev.skald.core.routing;

import dev.skald.core.json.Json;
import dev.skald.core.port.Loop;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Takes one loop's clients' requests to the leaders of their shards. It hides a change of leader
 * wherever sending again is safe.
 */
public final class Gateway {
  private static final long PATIENCE_MILLIS = 4000;
  private static final long SILENCE_MILLIS = 1200;

  /** How long a replaced leader has to say that it did not take a call that can't be repeated. */
  private static final long FAREWELL_MILLIS = 500;

  private static final int PROMPT_REDIRECTS = 2;
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** What a request holds on to besides its body, roughly. */
  private static final int REQUEST_OVERHEAD = 256;

  /** One client's requests, until all are answered. */
  private static final class Submission {
    final Response[] responses;
    final Consumer<List<Response>> done;
    final long at;
    int unanswered;

    Submission(int size, long at, Consumer<List<Response>> done) {
      this.at = at;
      this.responses = new Response[size];
      this.done = done;
      unanswered = size;
    }

    void answer(int position, Response response) {
      responses[position] = response;
      if (--unanswered == 0) {
        done.accept(Arrays.asList(responses));
      }
    }
  }

  /**
   * The requests of one submission for one shard. They travel together, which keeps their order.
   */
  private static final class Group {
    final Submission submission;
    final ShardSpec range;
    final int shard;
    final List<Request> requests = new ArrayList<>(1);
    final List<Integer> positions = new ArrayList<>(1);
    int bytes;
    long waitMillis;
    boolean repeatable = true;
    long deadline;
    int target;
    long sentAt;
    int redirects;
    boolean mayHaveRun;
    String trouble = "";

    Group(Submission submission, ShardSpec range) {
      this.submission = submission;
      this.range = range;
      shard = range.id();
    }

    void add(int position, Request request) {
      requests.add(request);
      positions.add(position);
      bytes += REQUEST_OVERHEAD + request.body().length;
      waitMillis = Math.max(waitMillis, request.waitMillis());
      repeatable &= request.repeatable();
    }

    /** Sending a request again does not lengthen its wait. */
    List<Request> requestsAt(long now) {
      long waited = now - submission.at;
      return waitMillis == 0 || waited == 0
          ? requests
          : requests.stream().map(request -> request.afterWaiting(waited)).toList();
    }
  }

  private final Loop loop;
  private final int index;
  private final Atlas atlas;
  private final Leaders leaders;
  private final Inquiries inquiries;

  /** By the id of their latest attempt. An answer to an earlier attempt is ignored. */
  private final Map<Long, Group> sent = new LinkedHashMap<>();

  private final ArrayDeque<Group> unsent = new ArrayDeque<>();
  private long nextId;
  private long pendingBytes;

  /** {@code index} is the loop's number on its node. */
  public Gateway(Loop loop, int index, Atlas atlas, Leaders leaders) {
    this.loop = loop;
    this.index = index;
    this.atlas = atlas;
    this.leaders = leaders;
    // An answer meant for an earlier run of this process must match nothing.
    nextId = loop.random().nextLong() >>> 8;
    inquiries = new Inquiries(loop, index, leaders, () -> nextId++);
  }

  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    if (requests.isEmpty()) {
      done.accept(List.of());
      return;
    }
    Submission submission = new Submission(requests.size(), loop.millis(), done);
    Map<Integer, Group> groups = new LinkedHashMap<>(4);
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      try {
        request.check();
        if (request.body().length > Request.MAX_BODY) {
          throw new IllegalArgumentException(
              "The body may have up to " + Request.MAX_BODY + " bytes");
        }
        groupFor(request, submission, groups).add(i, request);
      } catch (IllegalArgumentException invalid) {
        submission.answer(
            i, Response.problem(ResultCode.INVALID, String.valueOf(invalid.getMessage())));
      }
    }
    for (Group group : groups.values()) {
      boolean full = pendingBytes > MAX_PENDING_BYTES;
      pendingBytes += group.bytes;
      group.deadline = submission.at + group.waitMillis + PATIENCE_MILLIS;
      if (full) {
        finish(
            group, Response.problem(ResultCode.BUSY, "this node has too many requests under way"));
      } else {
        send(group);
      }
    }
  }

  private Group groupFor(Request request, Submission submission, Map<Integer, Group> groups) {
    ShardSpec shard = atlas.topology().shardOf(request.hash());
    return groups.computeIfAbsent(shard.id(), id -> new Group(submission, shard));
  }

  /** Sends a group again, in several if its shard is now known to have split. */
  private void resend(Group whole) {
    if (atlas.topology().shardOf(whole.shard).end() == whole.range.end()) {
      send(whole);
      return;
    }
    Map<Integer, Group> parts = new LinkedHashMap<>();
    for (int i = 0; i < whole.requests.size(); i++) {
      Request request = whole.requests.get(i);
      groupFor(request, whole.submission, parts).add(whole.positions.get(i), request);
    }
    for (Group part : parts.values()) {
      part.deadline = Math.min(whole.deadline, loop.millis() + part.waitMillis + PATIENCE_MILLIS);
      part.redirects = whole.redirects;
      part.mayHaveRun = whole.mayHaveRun;
      send(part);
    }
  }

  private void send(Group group) {
    long id = nextId++;
    group.target = leaders.of(group.shard);
    group.sentAt = loop.millis();
    sent.put(id, group);
    List<Request> requests = group.requestsAt(group.sentAt);
    loop.send(
        group.target,
        Exchange.requestFrame(group.range, index, id, group.mayHaveRun, requests, group.bytes));
  }

  public void receive(Input frame) {
    long id = frame.varlong();
    Group group = sent.get(id);
    if (group == null) {
      inquiries.receive(id, frame).forEach(this::lostIfUnanswered);
      return;
    }
    switch (Exchange.readFate(frame)) {
      case ANSWERED -> {
        List<Response> responses = Exchange.readResponses(frame);
        if (responses.size() != group.requests.size()) {
          throw new MalformedException("the answers don't match the requests");
        }
        sent.remove(id);
        leaders.answered(group.shard, group.target);
        finish(group, responses);
      }
      case NOT_LEADER -> {
        leaders.doubt(group.shard, group.target, frame.varint() - 1);
        String trouble = frame.string();
        group.trouble = trouble.isEmpty() ? group.trouble : ": " + trouble;
        sent.remove(id);
        if (leaders.of(group.shard) != group.target && group.redirects++ < PROMPT_REDIRECTS) {
          resend(group);
        } else {
          unsent.add(group);
        }
      }
      case UNKNOWN -> lostIfUnanswered(id);
      case MISSING -> throw new MalformedException("that is an answer to an inquiry");
    }
  }

  private void lostIfUnanswered(long id) {
    Group group = sent.remove(id);
    if (group != null) {
      lost(group);
    }
  }

  private void lost(Group group) {
    group.mayHaveRun = true;
    if (group.repeatable) {
      unsent.add(group);
    } else {
      finish(
          group,
          Response.problem(
              ResultCode.UNKNOWN,
              "the shard's leader changed or is silent; a call is safe to repeat only with an Idempotency-Key"));
    }
  }

  /** Whatever was sent to {@code node} is probably lost. */
  public void suspect(int node) {
    takeSent(group -> group.target == node).forEach(this::lost);
  }

  /** The way to these nodes has failed, though they may be well. */
  public void cutOff(IntPredicate nodes) {
    takeSent(group -> group.repeatable && nodes.test(group.target)).forEach(this::lost);
  }

  /** This node reaches no leader, so clients who wait here would do better at another. */
  public void stranded() {
    long now = loop.millis();
    takeSent(group -> group.waitMillis > 0 && now >= group.deadline - group.waitMillis)
        .forEach(
            group ->
                finish(group, Response.problem(ResultCode.UNKNOWN, "this node reaches no leader")));
  }

  public void tick() {
    long now = loop.millis();
    if (inquiries.begin(now)) {
      inquire(now);
    }
    takeSent(group -> overdue(group, now)).forEach(this::lost);
    for (int left = unsent.size(); left > 0; left--) {
      Group group = unsent.remove();
      // Even a long wait ends soon if no leader will take it.
      boolean unheard = group.redirects++ * (long) Leaders.TICK_MILLIS > PATIENCE_MILLIS;
      if (now >= group.deadline || unheard) {
        finish(
            group,
            Response.problem(
                ResultCode.UNKNOWN, "the shard has no leader that answers" + group.trouble));
      } else {
        resend(group);
      }
    }
  }

  private void inquire(long now) {
    sent.forEach(
        (id, group) -> {
          if (group.waitMillis > 0
              && group.repeatable
              && now - group.sentAt >= Inquiries.FROM_MILLIS) {
            inquiries.add(group.shard, group.target, id);
          }
        });
    inquiries.send();
  }

  private boolean overdue(Group group, long now) {
    long answerDue = Math.max(group.sentAt, group.submission.at + group.waitMillis);
    boolean silent = now - answerDue > SILENCE_MILLIS;
    if (silent) {
      leaders.guessPast(group.shard, group.target);
    }
    return now >= group.deadline
        || (group.target != leaders.of(group.shard)
            && (group.repeatable || now - group.sentAt > FAREWELL_MILLIS))
        || (silent && group.repeatable);
  }

  private List<Group> takeSent(Predicate<Group> which) {
    List<Group> taken = new ArrayList<>();
    sent.values().removeIf(group -> which.test(group) && taken.add(group));
    return taken;
  }

  private static Response inDoubt(Response error) {
    return error.code() == ResultCode.UNKNOWN
        ? error
        : Response.problem(
            ResultCode.UNKNOWN,
            "an earlier attempt got no answer, and the next was not taken: "
                + Json.tree(error.body()).path("detail").asString(""));
  }

  private void finish(Group group, Response forAll) {
    finish(group, Collections.nCopies(group.requests.size(), forAll));
  }

  private void finish(Group group, List<Response> responses) {
    pendingBytes -= group.bytes;
    for (int i = 0; i < responses.size(); i++) {
      Response response = responses.get(i);
      // An error promises that nothing was done, which an earlier attempt may yet make untrue.
      if (group.mayHaveRun && !group.requests.get(i).isSettledBy(response.code())) {
        response = inDoubt(response);
      }
      group.submission.answer(group.positions.get(i), response);
    }
  }
}
