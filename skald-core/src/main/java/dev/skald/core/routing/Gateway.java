package dev.skald.core.routing;

import static java.util.Objects.requireNonNull;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one loop's clients' requests to the leaders of their shards. It hides a change of leader
 * wherever sending again is safe.
 *
 * <p>A leader says nothing while a saga runs, so silence can't show that a request or its answer
 * was lost. The gateway therefore sends each leader an inquiry about the requests that have been
 * open for a while, and the leader names those that it does not hold.
 *
 * <p>An inquiry also finds a new leader. Requests that were lost or turned away are held until one
 * is answered, so that an election costs one frame a tick however many requests wait for it.
 *
 * <p>Once that {@link LeaderSearch} has lasted too long, the shard's requests are refused at once,
 * so that they don't use up the connections that clients need for other shards.
 *
 * <p>An inquiry also names the requests whose clients will wait no longer, and the leader answers
 * those at once. Only that answer frees a request, so this node's memory limit bounds the leader's.
 */
public final class Gateway {
  /** How long beyond its wait a request is tried. */
  private static final long TIMEOUT_MILLIS = 4000;

  /** A request is looked at again from this age. Most end sooner, and cost nothing more. */
  private static final long OLD_MILLIS = 500;

  /** How long a loop may need, after a pause, to read what has waited in its sockets. */
  private static final long BACKLOG_MILLIS = 2000;

  private static final long SWEEP_MILLIS = 200;
  private static final long INQUIRY_MILLIS = 1000;
  private static final int PROMPT_REDIRECTS = 2;
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** Ids below this are those of inquiries, and name the shard. */
  private static final long FIRST_ID = Topology.HASHES;

  /** A shard to which groups have been sent. */
  static final class Destination {
    final int shard;
    final LeaderClient leader;
    final List<Long> toInquire = new ArrayList<>(0);
    final List<Long> toHurry = new ArrayList<>(0);

    /** The groups that wait for a leader to be found. */
    final List<RequestGroup> held = new ArrayList<>(0);

    /** It is null while the shard is thought to have a leader. */
    @Nullable LeaderSearch search;

    int openGroups;
    boolean inquiring;
    long nextInquiry;

    Destination(int shard, Leaders leaders, long now) {
      this.shard = shard;
      leader = new LeaderClient(leaders);
      leader.begin(shard, now);
      nextInquiry = now;
    }

    boolean idle() {
      return openGroups == 0 && search == null;
    }
  }

  private final Loop loop;
  private final int index;
  private final ClusterMap clusterMap;
  private final Leaders leaders;
  private final long retentionMillis;

  /** Each group's latest attempt, the oldest first. An answer to an earlier one is ignored. */
  private final SentGroups sent;

  private final Map<Integer, Destination> destinations = new LinkedHashMap<>();

  private final HeldAnswers heldAnswers;
  private final Holds holds;
  private long tickedAt;

  // When this loop's last pause ended, and how long it was.
  private long resumedAt;
  private long pausedMillis;

  /** Until then, requests may have lain unread through a pause that outlasted the retention. */
  private long staleUntil;

  // The depth of this node's history when a request was last sent, and since when it has been that.
  private int historyDepth;
  private long historySince = Long.MIN_VALUE;

  private long nextSweep;
  private long pendingBytes;

  /** {@code index} is the loop's number on its node. */
  public Gateway(
      Loop loop,
      int index,
      ClusterMap clusterMap,
      Leaders leaders,
      Catalog catalog,
      Settings settings) {
    heldAnswers = new HeldAnswers(catalog, settings);
    holds = new Holds(loop, catalog);
    this.loop = loop;
    retentionMillis = settings.retention().toMillis();
    tickedAt = resumedAt = staleUntil = loop.millis();
    this.index = index;
    this.clusterMap = clusterMap;
    this.leaders = leaders;
    // An answer meant for an earlier run of this process must match nothing.
    sent = new SentGroups(FIRST_ID + (loop.random().nextLong() >>> 9));
    nextSweep = loop.millis();
  }

  /** Calls {@code done} once, with an answer for each request. */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    submit(requests, () -> false, done);
  }

  /** The same, but waits for sagas end early once {@code hurried} is true. */
  public void submit(
      List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
    long now = loop.millis();
    if (requests.size() == 1 && faultIn(requests.getFirst()) == null) {
      ShardSpec shard = clusterMap.topology().shardOf(requests.getFirst().hash());
      if (holds.refuses(shard.id(), requests.getFirst())) {
        done.accept(List.of(Response.CROWDED));
        return;
      }
      RequestGroup group = new RequestGroup(shard, requests, now, done);
      group.hurried = hurried;
      admit(group, now);
      return;
    }
    Response[] responses = new Response[requests.size()];
    for (int i = 0; i < responses.length; i++) {
      Response fault = faultIn(requests.get(i));
      if (fault != null) {
        responses[i] = fault;
      }
    }
    List<RequestGroup> groups =
        RequestGroup.byShard(clusterMap.topology(), requests, responses, heldAnswers, now, done);
    if (groups.isEmpty()) {
      done.accept(Arrays.asList(responses));
    }
    FanOutLimiter fanOut = new FanOutLimiter(heldAnswers);
    for (RequestGroup group : groups) {
      group.hurried = hurried;
      if (heldAnswers.mayExceedLimit(group.requests)) {
        admitPaced(group, fanOut);
      } else {
        admit(group, now);
      }
    }
  }

  /**
   * Whether a batch that begins with these calls is not worth reading, since leaders have asked for
   * three quarters of them to be refused.
   */
  public boolean refusesBatch(List<Request.Invoke> first) {
    return holds.refusesMostOf(first, clusterMap.topology());
  }

  /** A group that finds no room for its answers is refused before it has run. */
  private void admitPaced(RequestGroup group, FanOutLimiter fanOut) {
    FanOutLimiter.Ticket ticket = fanOut.newTicket(group);
    RequestGroup paced = group.pacedBy(ticket, heldAnswers);
    ticket.await(
        () -> admit(paced, loop.millis()),
        () -> {
          Response refusal = Response.problem(ResultCode.BUSY, HeldAnswers.NO_ROOM);
          paced.done.accept(Collections.nCopies(paced.requests.size(), refusal));
        });
  }

  private @Nullable Response faultIn(Request request) {
    if (request.format() > clusterMap.agreement().format()) {
      return Response.problem(ResultCode.BUSY, "that must wait until every node has been upgraded");
    }
    try {
      request.check();
    } catch (IllegalArgumentException invalid) {
      return Response.problem(ResultCode.INVALID, String.valueOf(invalid.getMessage()));
    }
    return request.body().length <= Request.MAX_BODY
        ? null
        : Response.problem(
            ResultCode.INVALID, "The body may have up to " + Request.MAX_BODY + " bytes");
  }

  private void admit(RequestGroup group, long now) {
    // Cancels, signals and operators' commands still get through when new work does not.
    boolean full =
        pendingBytes > (group.requests.getFirst().isControl() ? 2 : 1) * MAX_PENDING_BYTES;
    pendingBytes += group.bytes;
    if (full) {
      fail(group, ResultCode.BUSY, "this node has too many requests under way");
    } else if ((now < staleUntil || now - tickedAt >= retentionMillis) && group.needsMemory()) {
      // Its client may have given up, and have repeated it elsewhere so long ago that it is
      // forgotten.
      fail(group, ResultCode.BUSY, "this node has just stood still for longer than the retention");
    } else if (!refusedForLackOfLeader(group, destinations.get(group.shard()), now)) {
      send(group, now);
    }
  }

  private boolean refusedForLackOfLeader(
      RequestGroup group, @Nullable Destination destination, long now) {
    LeaderSearch search = destination == null ? null : destination.search;
    if (search == null || !search.failed) {
      return false;
    }
    search.wanted(now);
    finish(group, Collections.nCopies(group.requests.size(), search.refusal()));
    return true;
  }

  private Destination destinationOf(RequestGroup group, long now) {
    Destination destination = destinations.get(group.shard());
    if (destination == null) {
      destination = new Destination(group.shard(), leaders, now);
      destinations.put(group.shard(), destination);
    } else if (destination.idle()) {
      destination.leader.begin(group.shard(), now);
      destination.inquiring = false;
    }
    return destination;
  }

  private void hold(RequestGroup group) {
    group.heldAt = loop.millis();
    Destination destination = destinationOf(group, group.heldAt);
    if (destination.search == null) {
      destination.search = new LeaderSearch(group.heldAt);
    }
    destination.search.wanted(group.heldAt);
    destination.held.add(group);
    if (group.ticket != null) {
      group.ticket.leave();
    }
  }

  /** Such a request may be meant to follow writes that have been lost since. */
  private boolean isOfEarlierHistory(RequestGroup group, long now) {
    int depth = clusterMap.history().depth();
    if (depth != historyDepth) {
      historyDepth = depth;
      historySince = now;
    }
    return group.submittedAt < historySince;
  }

  private void send(RequestGroup group, long now) {
    if (isOfEarlierHistory(group, now)) {
      fail(group, ResultCode.UNKNOWN, "a node has been given up since the request came");
      return;
    }
    Destination destination = destinationOf(group, now);
    destination.openGroups++;

    group.target = leaders.of(group.shard());
    group.sentAt = now;
    group.destination = destination;
    long id = sent.add(group);
    loop.send(
        group.target,
        RequestFrames.requestFrame(
            group.range, index, id, group.mayHaveRun, group.requestsAt(now), group.encodedBytes()));
  }

  /** Sends a group again, in several if its shard is now known to have split. */
  private void resend(RequestGroup whole, long now) {
    if (now - whole.submittedAt >= retentionMillis / 2 && whole.needsMemory()) {
      fail(
          whole,
          ResultCode.UNKNOWN,
          "it is too old to send again, since its key may soon be forgotten");
      return;
    }
    Topology topology = clusterMap.topology();
    if (topology.shardOf(whole.shard()).end() == whole.range.end()) {
      send(whole, now);
      return;
    }
    Response[] responses = new Response[whole.requests.size()];
    for (RequestGroup part :
        RequestGroup.byShard(
            topology, whole.requests, responses, heldAnswers, whole.submittedAt, whole.done)) {
      part.hurried = whole.hurried;
      part.redirects = whole.redirects;
      part.heldMillis = whole.heldMillis;
      part.mayHaveRun = whole.mayHaveRun;
      send(part, now);
    }
  }

  /** Takes the rest of a response frame from {@code node}. */
  public void receive(int node, Input frame) {
    long id = frame.varlong();
    if (id >= 0 && id < FIRST_ID) {
      receiveInquiryAnswer(node, (int) id, frame);
      return;
    }
    RequestGroup group = sent.get(id);
    if (group == null) {
      return;
    }
    switch (RequestFrames.readFate(frame)) {
      case ANSWERED -> {
        List<Response> responses = RequestFrames.readResponses(frame);
        if (responses.size() != group.requests.size()) {
          throw new MalformedException("the answers don't match the requests");
        }
        take(id);
        leaders.answered(group.shard(), group.target);
        finish(group, responses);
      }
      case NOT_LEADER -> {
        leaders.doubt(group.shard(), group.target, frame.varint() - 1);
        take(id);
        if (leaders.of(group.shard()) != group.target && group.redirects++ < PROMPT_REDIRECTS) {
          resend(group, loop.millis());
        } else {
          hold(group);
        }
      }
      case CROWDED -> {
        holds.add(group, RequestFrames.Hold.read(frame));
        take(id);
        leaders.answered(group.shard(), group.target);
        finish(group, Collections.nCopies(group.requests.size(), Response.CROWDED));
      }
      case UNKNOWN -> lostIfUnanswered(id);
      case MISSING -> throw new MalformedException("that is an answer to an inquiry");
    }
  }

  private void receiveInquiryAnswer(int node, int shard, Input frame) {
    Destination destination = destinations.get(shard);
    if (destination == null) {
      return;
    }
    destination.inquiring = false;
    switch (RequestFrames.readFate(frame)) {
      case MISSING -> {
        RequestFrames.readIds(frame).forEach(this::lostIfUnanswered);
        leaders.answered(shard, node);
        resendHeld(destination);
      }
      case NOT_LEADER -> {
        leaders.doubt(shard, node, frame.varint() - 1);
        long leaderless = frame.fields().number(Field.LEADERLESS);
        String trouble = frame.string();
        if (destination.search != null) {
          destination.search.heard(node, loop.millis() - leaderless, trouble);
        }
        takeAll(group -> group.shard() == shard && group.target == node && group.repeatable)
            .forEach(this::lost);
      }
      case ANSWERED, CROWDED, UNKNOWN ->
          throw new MalformedException("that is no answer to an inquiry");
    }
  }

  private void resendHeld(Destination destination) {
    long now = loop.millis();
    List<RequestGroup> groups = List.copyOf(destination.held);
    destination.held.clear();
    destination.search = null;
    for (RequestGroup group : groups) {
      group.heldMillis += now - group.heldAt;
      if (timedOut(group, now)) {
        fail(group, ResultCode.UNKNOWN, LeaderSearch.NO_LEADER);
      } else if (group.ticket != null) {
        group.ticket.await(
            () -> resend(group, loop.millis()),
            () -> fail(group, ResultCode.BUSY, HeldAnswers.NO_ROOM));
      } else {
        resend(group, now);
      }
    }
  }

  private void lostIfUnanswered(long id) {
    RequestGroup group = take(id);
    if (group != null) {
      lost(group);
    }
  }

  private void lost(RequestGroup group) {
    group.mayHaveRun = true;
    if (group.repeatable) {
      hold(group);
    } else {
      fail(
          group,
          ResultCode.UNKNOWN,
          "the shard's leader changed or is silent; a call is safe to repeat only with an Idempotency-Key");
    }
  }

  /** The connection to {@code node} broke, so whatever was sent there is probably lost. */
  public void suspect(int node) {
    takeAll(group -> group.target == node).forEach(this::lost);
  }

  /** This node reaches no leader, so clients who wait here would do better at another. */
  public void stranded() {
    long now = loop.millis();
    takeAll(group -> group.waitMillis > 0 && now - group.submittedAt >= TIMEOUT_MILLIS)
        .forEach(group -> fail(group, ResultCode.UNKNOWN, "this node reaches no leader"));
  }

  public void tick() {
    long now = loop.millis();
    if (now - tickedAt > OLD_MILLIS) {
      pausedMillis = now - tickedAt;
      resumedAt = now;
      for (Destination destination : destinations.values()) {
        if (destination.search != null) {
          destination.search = new LeaderSearch(now); // No answer could be read in the pause.
        }
      }
      staleUntil = pausedMillis >= retentionMillis ? now + BACKLOG_MILLIS : staleUntil;
    }
    tickedAt = now;
    destinations.values().removeIf(Destination::idle);
    followLeaders(now);
    if (now >= nextSweep) {
      nextSweep = now + SWEEP_MILLIS;
      sweep(now);
    }
    heldAnswers.reservations.tick(now);
    for (Destination destination : destinations.values()) {
      LeaderSearch search = destination.search;
      if (search != null && search.asks(destination.inquiring, now)) {
        inquire(destination);
      }
    }
  }

  private void inquire(Destination destination) {
    destination.inquiring = true;
    loop.send(
        destination.leader.node(),
        RequestFrames.inquiryFrame(
            destination.shard,
            index,
            destination.shard,
            new RequestFrames.Inquiry(destination.toInquire, destination.toHurry)));
    destination.toInquire.clear();
    destination.toHurry.clear();
  }

  private void followLeaders(long now) {
    Map<Integer, Predicate<RequestGroup>> lostByShard = new LinkedHashMap<>(0);
    for (Destination destination : destinations.values()) {
      LeaderClient leader = destination.leader;
      int before = leader.node();
      if (!destination.inquiring) {
        leader.answered(now);
      }
      LeaderClient.Advice advice = leader.poll(now);
      if (advice == LeaderClient.Advice.REPEAT) {
        destination.nextInquiry = now;
        if (destination.search != null) {
          inquire(destination);
        }
      } else if (advice == LeaderClient.Advice.START_OVER) {
        destination.inquiring = false;
        // A group that has already gone to the new leader stays there.
        lostByShard.put(
            destination.shard, group -> group.target == before || group.target != leader.node());
      }
    }
    if (!lostByShard.isEmpty()) {
      // A call that can't be repeated waits for the sweep, since its answer may yet come.
      takeAll(
              group ->
                  group.repeatable
                      && lostByShard.getOrDefault(group.shard(), any -> false).test(group))
          .forEach(this::lost);
    }
  }

  /** Gives up or inquires about the groups that have been open for a while. */
  private void sweep(long now) {
    List<Long> overdue = new ArrayList<>();
    sent.trim();
    for (long id = sent.oldestId(); id < sent.nextId(); id++) {
      RequestGroup group = sent.get(id);
      if (group == null) {
        continue;
      }
      Destination destination = requireNonNull(group.destination);
      if (now - group.sentAt < OLD_MILLIS) {
        break;
      } else if (timedOut(group, now) || group.target != destination.leader.node()) {
        overdue.add(id);
        continue;
      }
      if (now >= destination.nextInquiry) {
        destination.toInquire.add(id);
      }
      if (group.hurried.getAsBoolean()) {
        destination.toHurry.add(id);
      }
    }
    overdue.forEach(this::lostIfUnanswered);
    for (Destination destination : List.copyOf(destinations.values())) {
      expireHeld(destination, now);
      if (!destination.toInquire.isEmpty()) {
        destination.nextInquiry = now + INQUIRY_MILLIS;
        inquire(destination);
      } else if (!destination.toHurry.isEmpty()) {
        inquire(destination);
      } else if (now >= destination.nextInquiry && destination.search == null) {
        destination.inquiring = false; // All that it asked about has been answered.
      }
    }
  }

  /** Even a long wait ends soon if no leader will take it, but it outlasts a brief cut. */
  private void expireHeld(Destination destination, long now) {
    LeaderSearch search = destination.search;
    if (search == null) {
      return;
    }
    search.review(now);
    List<RequestGroup> expired = new ArrayList<>(0);
    destination.held.removeIf(
        group ->
            ((search.failed && group.waitMillis == 0)
                    || timedOut(group, now)
                    || group.heldMillis + now - group.heldAt > TIMEOUT_MILLIS)
                && expired.add(group));
    if (destination.held.isEmpty() && search.forgotten(now)) {
      destination.search = null;
    }
    expired.forEach(group -> fail(group, ResultCode.UNKNOWN, search.reason()));
  }

  /**
   * The time in which this loop stood still does not count, since no answer could be read in it.
   */
  private boolean timedOut(RequestGroup group, long now) {
    long paused = Math.clamp(resumedAt - group.submittedAt, 0, pausedMillis);
    return now - group.submittedAt - paused >= group.waitMillis + TIMEOUT_MILLIS;
  }

  private @Nullable RequestGroup take(long id) {
    RequestGroup group = sent.get(id);
    if (group != null) {
      sent.remove(id);
      requireNonNull(group.destination).openGroups--;
    }
    return group;
  }

  private List<RequestGroup> takeAll(Predicate<RequestGroup> which) {
    List<RequestGroup> taken = new ArrayList<>();
    for (long id = sent.oldestId(); id < sent.nextId(); id++) {
      RequestGroup group = sent.get(id);
      if (group != null && which.test(group)) {
        take(id);
        taken.add(group);
      }
    }
    return taken;
  }

  private void fail(RequestGroup group, ResultCode code, String detail) {
    finish(group, Collections.nCopies(group.requests.size(), Response.problem(code, detail)));
  }

  private void finish(RequestGroup group, List<Response> responses) {
    pendingBytes -= group.bytes;
    group.done.accept(group.mayHaveRun ? allowingForEarlierAttempts(group, responses) : responses);
  }

  /** An error promises that nothing was done, which an earlier attempt may yet make untrue. */
  private static List<Response> allowingForEarlierAttempts(
      RequestGroup group, List<Response> responses) {
    List<Response> truthful = new ArrayList<>(responses);
    for (int i = 0; i < truthful.size(); i++) {
      ResultCode code = responses.get(i).code();
      if (code != ResultCode.UNKNOWN && !group.requests.get(i).isSettledBy(code)) {
        String reason = Json.tree(responses.get(i).body()).path("detail").asString("");
        truthful.set(
            i,
            Response.problem(
                ResultCode.UNKNOWN,
                "an earlier attempt got no answer, and the next was not taken: " + reason));
      }
    }
    return truthful;
  }
}
