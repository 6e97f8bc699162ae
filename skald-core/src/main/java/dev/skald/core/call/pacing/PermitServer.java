package dev.skald.core.call.pacing;

import dev.skald.api.Service;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.lease.Departures;
import dev.skald.core.lease.Grant;
import dev.skald.core.lease.Lease;
import dev.skald.core.lease.PermitQueue;
import dev.skald.core.lease.PermitReport;
import dev.skald.core.state.Key;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Holds the whole cluster to one service's limits, by leasing permits to nodes. A permit counts
 * against the rate from its grant until a second after its attempt arrived, and as in flight until
 * that has ended. It runs in the leader of the shard that the service's name hashes to. Each grant
 * is logged before it is sent, so the next leader carries on from the same {@link PermitAccount}s.
 */
public final class PermitServer {
  /** The rest of the rate is for small differences in the time that requests take to arrive. */
  private static final double USED_SHARE = 0.97;

  private static final double BURST_SECONDS = 0.03;

  /** By when a lease has surely run out, though its node's clock may run a little slower. */
  private static final long LAPSE_MILLIS = Lease.MILLIS + 10;

  /** A request that its node took to have arrived is forgotten this much later than need be. */
  private static final long ON_THE_WAY_MILLIS = 150;

  /** How long after its time-out a node may take to close an attempt. */
  private static final long CLOSING_MILLIS = 300;

  /** The most permits that a node gets in one turn while others wait. */
  private static final int LARGEST_BLOCK = 16;

  /**
   * The share of a limit in flight that held-back calls may take, for some seconds after a new
   * call. Retries that hang would otherwise take it all.
   */
  private static final double HELD_IN_FLIGHT = 0.6;

  private static final long NEW_CALLS_EXPECTED_MILLIS = 10_000;

  /** One run of a node. */
  private static final class Holder extends PermitQueue.Member {
    final long run;
    final int node;
    int replyTo;
    long askedAt;
    long heardAt;
    long granted;
    long departed;
    long aged;

    /** The permits whose attempts had arrived before this server began. */
    long arrivedBefore;

    long unused;
    long ended;
    long timeoutMillis;

    /** Whether its lease has lapsed, so that only its attempts in flight still count. */
    boolean silent;

    /** Whether a later run of its node has been heard since then. */
    boolean replaced;

    long polledAt;

    /** What {@link #granted} would be with all the spare permits that it last asked for. */
    long ample;

    /** What it has already done was counted when its lease lapsed. */
    Holder(int node, PermitReport first) {
      this.node = node;
      run = first.run();
      askedAt = first.sentAt();
      departed = first.departed();
      unused = first.unused();
      granted = departed + unused;
      ended = first.ended();
    }

    /** Until it reports, its last second's attempts count as still to begin. */
    Holder(PermitAccount account) {
      run = account.run();
      node = account.node();
      replyTo = account.replyTo();
      askedAt = account.askedAt();
      granted = account.granted();
      departed = aged = account.aged();
      arrivedBefore = account.arrived();
      unused = account.unused();
      ended = account.ended();
      timeoutMillis = account.timeoutMillis();
    }

    PermitAccount toAccount() {
      return new PermitAccount(
          run, node, replyTo, askedAt, granted, aged, departed, unused, ended, timeoutMillis);
    }
  }

  private final Context context;
  private final Service<?> service;
  private final double rate;
  private final Map<Long, Holder> holders = new LinkedHashMap<>();
  private final PermitQueue<Holder> line = new PermitQueue<>();

  /** Those that were silent at the last tick. */
  private final Set<Holder> silent = new LinkedHashSet<>();

  /** Those that have reported, or been granted more, in this round. */
  private final Set<Holder> owedAnswer = new LinkedHashSet<>();

  /** The answers whose commit has come. One commit may cover many rounds. */
  private final Map<Holder, Grant> answers = new LinkedHashMap<>();

  private final Bucket bucket;
  private final Departures departures;

  /** Those of {@link #departures} that are assumed of holders whose leases have lapsed. */
  private final Departures lapsed;

  private int loggedLapsed;
  private long mayDepart;
  private long inFlight;
  private long urgentAt;
  private long tickedAt;

  public PermitServer(Context context, Service<?> service) {
    this.context = context;
    this.service = service;
    rate = USED_SHARE * service.maxPerSecond();
    long now = context.loop.millis();
    tickedAt = now;
    bucket = new Bucket(now, 1);
    departures = new Departures(now);
    lapsed = new Departures(now);
    urgentAt = now - NEW_CALLS_EXPECTED_MILLIS;
    for (Key key : context.rows.keys(PermitAccount.keysOf(service.name()), Integer.MAX_VALUE)) {
      inherit(new Holder(context.rows.require(key, PermitAccount::read)), now);
    }
  }

  private void inherit(Holder holder, long now) {
    holders.put(holder.run, holder);
    holder.heardAt = now; // Its lease began before this leader did.
    mayDepart += holder.granted - holder.departed - holder.unused;
    inFlight += holder.granted - holder.ended;
    if (holder.run != PermitAccount.LAPSED) {
      askForReport(holder, now);
    }
  }

  private void askForReport(Holder holder, long now) {
    holder.polledAt = now;
    context.loop.send(holder.node, frameTo(holder).bool(false).toBytes());
  }

  private Output frameTo(Holder holder) {
    return Frames.start(Frames.Kind.PERMIT, holder.replyTo, 64).string(service.name());
  }

  private Key keyOf(long run) {
    return PermitAccount.key(service.name(), run);
  }

  public void receive(int node, int shard, Input frame) {
    PermitReport report = PermitReport.read(frame);
    Holder holder = holders.get(report.run());
    if (holder != null && report.sentAt() < holder.askedAt) {
      return;
    }
    if (holder == null || holder.silent) {
      inFlight -= holder == null ? 0 : holder.granted - holder.ended;
      holder = new Holder(node, report);
      holders.put(holder.run, holder);
      inFlight += holder.granted - holder.ended;
    }
    for (Holder earlier : silent) {
      earlier.replaced |= earlier.node == node;
    }
    holder.timeoutMillis = report.timeoutMillis();
    long now = context.loop.millis();
    holder.replyTo = shard;
    holder.askedAt = report.sentAt();
    holder.heardAt = now;
    grant(holder, Math.max(0, report.received() - holder.granted)); // From a lapsed lease.
    departures.add(now, report.departed() - holder.departed, report.ages());
    account(holder, report.departed(), report.unused(), report.ended());
    holder.aged = report.aged();
    long onTheWay = holder.granted - report.received();
    line.set(holder, report.wanted() - onTheWay, report.urgent() - onTheWay);
    holder.ample = report.received() + report.wanted() + report.spare();
    urgentAt = report.urgent() > 0 ? now : urgentAt;
    owedAnswer.add(holder);
  }

  private void grant(Holder holder, long permits) {
    holder.granted += permits;
    mayDepart += permits;
    inFlight += permits;
  }

  private void account(Holder holder, long departed, long unused, long ended) {
    mayDepart -= Math.max(0, departed - holder.departed) + Math.max(0, unused - holder.unused);
    inFlight -= Math.max(0, ended - holder.ended);
    holder.departed = Math.max(holder.departed, departed);
    holder.unused = Math.max(holder.unused, unused);
    holder.ended = Math.max(holder.ended, ended);
  }

  /** Ends a round. Answers wait for a commit, which proves that there was no later server. */
  public void deal() {
    if (owedAnswer.isEmpty() && line.wanted() == 0) {
      return;
    }
    long now = context.loop.millis();
    serveLine(now);
    if (line.wanted() == 0) {
      shareSpare(now);
    }
    for (Holder holder : owedAnswer) {
      context.rows.put(keyOf(holder.run), holder.toAccount());
      Grant grant = new Grant(holder.run, holder.askedAt, holder.granted, holders.size());
      context.afterCommit(() -> answer(holder, grant));
    }
    owedAnswer.clear();
  }

  private void serveLine(long now) {
    // It holds at least two, or one permit that comes back late would put off all the rest.
    bucket.fill(now, rate, Math.max(2, 1 + BURST_SECONDS * rate));
    int block = Math.clamp(Lease.scarcest(service) / (4L * holders.size() + 16), 1, LARGEST_BLOCK);
    while (line.wanted() > 0
        && room(now) > 0
        && (rate == 0 || bucket.tokens() >= 1)
        && (line.urgent() > 0 || hasRoomForHeld(now))) {
      Holder holder = line.serve(block);
      bucket.take(0);
      grant(holder, 1);
      owedAnswer.add(holder);
    }
  }

  /** Spare permits are those that no call waits for. No node gets more than an equal share. */
  private void shareSpare(long now) {
    for (Holder holder : owedAnswer) {
      long share = (room(now) + mayDepart) / holders.size();
      long most = Math.min(holder.ample, holder.departed + holder.unused + share);
      grant(holder, Math.clamp(most - holder.granted, 0, room(now) / 2));
    }
  }

  /** How many more permits both limits allow. */
  private long room(long now) {
    long byRate = rate == 0 ? Integer.MAX_VALUE : (long) Math.ceil(rate) - counted(now);
    long atOnce = service.maxInFlight() == 0 ? Integer.MAX_VALUE : service.maxInFlight() - inFlight;
    return Math.max(0, Math.min(byRate, atOnce));
  }

  private long counted(long now) {
    return mayDepart + departures.count(now);
  }

  /** While new calls are expected, held-back ones leave them a burst's worth of the rate too. */
  private boolean hasRoomForHeld(long now) {
    return now - urgentAt >= NEW_CALLS_EXPECTED_MILLIS
        || ((rate == 0 || counted(now) < (1 - BURST_SECONDS) * rate)
            && (service.maxInFlight() == 0 || inFlight < HELD_IN_FLIGHT * service.maxInFlight()));
  }

  private void answer(Holder holder, Grant grant) {
    if (answers.isEmpty()) {
      context.loop.execute(this::sendAnswers);
    }
    answers.put(holder, grant);
  }

  private void sendAnswers() {
    answers.forEach(
        (holder, grant) ->
            context.loop.send(holder.node, grant.writeTo(frameTo(holder).bool(true)).toBytes()));
    answers.clear();
  }

  /** Forgets the holders whose leases have lapsed, once their attempts must have ended. */
  public void tick() {
    long now = context.loop.millis();
    // While this loop stood still, it could hear nobody, and their attempts are still in flight.
    long deaf = now - tickedAt > Lease.MILLIS / 3 ? now - tickedAt : 0;
    tickedAt = now;
    silent.clear();
    for (var each = holders.values().iterator(); each.hasNext(); ) {
      Holder holder = each.next();
      holder.heardAt = Math.min(now, holder.heardAt + deaf);
      long margin = holder.arrivedBefore > holder.departed ? ON_THE_WAY_MILLIS : 0;
      if (!holder.silent && now - holder.heardAt > LAPSE_MILLIS + margin) {
        lapse(holder, now);
      }
      if (holder.silent && mayHaveAttemptsOpen(holder, now)) {
        silent.add(holder);
        if (now - holder.polledAt >= Lease.MILLIS) {
          askForReport(holder, now);
        }
      } else if (holder.silent) {
        inFlight -= holder.granted - holder.ended;
        each.remove();
        context.rows.delete(keyOf(holder.run));
      }
    }
    logLapsed(lapsed.count(now));
  }

  /** It may have used all its permits just now, but for those that it had reported a second ago. */
  private void lapse(Holder holder, long now) {
    long departed = holder.granted - holder.unused;
    int recent = (int) (departed - Math.max(holder.departed, holder.arrivedBefore));
    departures.add(now, recent);
    lapsed.add(now, recent);
    account(holder, departed, holder.unused, holder.ended);
    line.set(holder, 0, 0);
    owedAnswer.remove(holder);
    holder.silent = true;
    holder.polledAt = holder.heardAt;
  }

  /** A node that is paused or cut off can't be told from a dead one, and its requests stay open. */
  private boolean mayHaveAttemptsOpen(Holder holder, long now) {
    long timeout = Math.max(holder.timeoutMillis, service.retry().timeout().toMillis());
    return service.maxInFlight() > 0
        && holder.ended < holder.granted
        && !holder.replaced
        && now - holder.heardAt - LAPSE_MILLIS - CLOSING_MILLIS <= timeout;
  }

  private void logLapsed(int permits) {
    if (permits == loggedLapsed) {
      return;
    }
    loggedLapsed = permits;
    if (permits == 0) {
      context.rows.delete(keyOf(PermitAccount.LAPSED));
    } else {
      context.rows.put(keyOf(PermitAccount.LAPSED), PermitAccount.ofLapsed(permits));
    }
  }
}
