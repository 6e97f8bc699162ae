package dev.skald.core.time;

import dev.skald.api.Retry;
import dev.skald.core.port.Loop;
import dev.skald.core.state.BatchDates;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time as one leader's turns see it. It stands still during a round of work. While at most one
 * clock is wrong at a time:
 *
 * <ul>
 *   <li>{@link #passed} and {@link #reached} are never ahead of the true time. Work falls due by
 *       them.
 *   <li>{@link #now} is never behind it, unless the machine was suspended. Waits count from it, and
 *       {@link Gaps} make up for a suspension.
 *   <li>A {@link #certain} time never goes back, under this leader or any later one. Handlers read
 *       no other.
 * </ul>
 */
public final class ShardTime {
  /** Why work that needs the time must wait, while {@link #now} is not {@link #certain}. */
  public static final String DOUBT =
      "the shard's two live replicas disagree about the time; set their clocks, or bring back the third";

  private static final Logger LOG = LoggerFactory.getLogger(ShardTime.class);

  /** No {@link #date} is further ahead of the true time. */
  public static final long MAX_CLOCK_LEAD_MILLIS = 1000;

  /** Long enough to hear from every live replica. */
  private static final long ASKING_MILLIS = 300;

  /** How far {@link #moveOn} may take {@link #now} ahead of the clocks at once. */
  private static final long MOST_MOVED_MILLIS = 2;

  /** The leader that found a suspension this lately may have been dropped with its note of it. */
  private static final long LATELY_MILLIS = 2000;

  private static final long WARNING_MILLIS = 2000;

  /** Further than {@link #passed} lags the true time unless a slow clock holds it back. */
  static final long HELD_BACK_MILLIS = 2000;

  private static final long NONE = Long.MAX_VALUE;

  private final ShardClock clock;
  private final Loop loop;
  private final long idleMillis;
  private long now;
  private long passed;

  /** {@link #now}, as the clocks last gave it. */
  private long read;

  private long byClocks;

  /** No later {@link #now} is before this, the latest that may have been certain. */
  private long given;

  /** When {@link #moveOn} may next move a time that stands ahead of the clocks. */
  private long movesAt = Long.MIN_VALUE;

  /** How far {@link #now} was ahead of the monotonic clock when it was read. */
  private long offset;

  /** The least such offset of a time that a handler has read in the open batch, or NONE. */
  private long leastOffsetRead = NONE;

  private long stoodStillAt;
  private long firstStoodStillAtRead = NONE;

  /**
   * The least offset that any work of the open batch may have counted a wait or a lifetime from.
   */
  private long leastOffset = NONE;

  private long earliest;

  /** The most that {@link #earliest} has lately been ahead of the monotonic clock, and when. */
  private long floorOffset = Long.MIN_VALUE;

  private long floorOffsetAt;
  private long reached;
  private boolean certain = true;
  private long doubtedAt;
  private boolean warned;

  /**
   * @param committed the time of the shard's last batch
   * @param lastCertain the latest time that a handler may have read by then, or 0
   */
  public ShardTime(ShardClock clock, Loop loop, long committed, long lastCertain) {
    given = lastCertain;
    this.clock = clock;
    this.loop = loop;
    passed = committed;
    readClocks();
    idleMillis = now - committed;
  }

  /** Called at the start of each round of work. */
  public void readClocks() {
    passed = Math.max(passed, clock.passed());
    ShardClock.Estimate time = clock.estimate(passed);
    byClocks = time.now();
    read = Math.max(passed, byClocks);
    // No certain time is further ahead, unless several clocks were wrong together.
    given = Math.min(given, read + ShardClock.MOST_LEAD_MILLIS);
    now = Math.max(given, read);
    given = time.certain() ? now : given;
    offset = now - loop.millis();
    stoodStillAt = clock.stoodStillAt();
    leastOffset = Math.min(leastOffset, offset);
    earliest = Math.max(passed, time.earliest());
    advanceFloor();
    if (certain && !time.certain()) {
      doubtedAt = loop.millis();
      warned = false;
    }
    certain = time.certain();
    if (!certain && !warned && loop.millis() - doubtedAt > WARNING_MILLIS) {
      warned = true;
      LOG.warn("Handlers on shard {} can't read the time, because {}.", clock.shard, DOUBT);
    }
  }

  /**
   * Begins a new millisecond, so that a date seldom belongs to two batches. A time that is well
   * ahead of the clocks moves at half their pace at most, so they catch up.
   */
  void moveOn() {
    if (now >= read + MOST_MOVED_MILLIS) {
      long at = loop.millis();
      if (at < movesAt) {
        return;
      }
      movesAt = at + 2;
    }
    now++;
    given = certain ? now : given;
  }

  /** Notes the dates of a batch that is being sealed, and gives them. */
  BatchDates sealed(long first, long last) {
    clock.lastOwnDate = last;
    return new BatchDates(first, last, last + clock.hiddenBySlowLink());
  }

  long given() {
    return given;
  }

  boolean wasFoundedOn(BatchDates committed) {
    return committed.last() == clock.foundingDate;
  }

  /** A time by which the last committed batch had begun, whatever its verdict says. */
  long begunBy(BatchDates committed) {
    if (stoodStillAt > loop.millis() - LATELY_MILLIS) {
      return now;
    }
    // Only its maker can tell whether a suspension too short for a refusal came just before it.
    long hidden = committed.last() == clock.lastOwnDate ? 0 : ShardClock.HIDDEN_MILLIS;
    return Math.min(now, committed.last() + hidden);
  }

  /** One frame that was slow to arrive lowers {@link #earliest}, so the best of late is kept. */
  private void advanceFloor() {
    long at = loop.millis();
    if (earliest - at >= floorOffset || at - floorOffsetAt > PeerClock.KEEP_MILLIS) {
      floorOffset = earliest - at;
      floorOffsetAt = at;
    }
    // Counting in whole milliseconds can add one.
    reached = Math.clamp(at + floorOffset - 1, passed, now);
  }

  /** False if {@link #now} may be a fast clock's. A wait may start from it, and is then long. */
  public boolean certain() {
    return certain;
  }

  /** Stands for the present {@link #now} in {@link #handlerRead}. */
  public long offset() {
    return offset;
  }

  /** When the machine was last found to have been suspended, as of the present {@link #now}. */
  public long stoodStillAt() {
    return stoodStillAt;
  }

  /** As {@link #stoodStillAt}, but as of the last frame. */
  public long lastFoundStill() {
    return clock.stoodStillAt();
  }

  /** See {@link ShardClock#readings}. */
  public List<ShardClock.Reading> readings() {
    return clock.readings();
  }

  /** How much of the span from {@link #reached} to {@link #now} is a clock's error, at least. */
  public long disagreement() {
    return Math.min(clock.disagreement(), now - reached);
  }

  /** A handler has read the time that had this {@link #offset} and this {@link #stoodStillAt}. */
  public void handlerRead(long itsOffset, long itsStoodStillAt) {
    leastOffsetRead = Math.min(leastOffsetRead, itsOffset);
    firstStoodStillAtRead = Math.min(firstStoodStillAtRead, itsStoodStillAt);
  }

  /**
   * Gives a test of whether the times that handlers have read in the open batch were right, or null
   * if none read any. A machine that was suspended with both its clocks can't tell, so ask it only
   * once a peer has answered a frame that was sent after this call.
   */
  public @Nullable BooleanSupplier takeCheck() {
    long least = leastOffsetRead;
    long stoodStill = firstStoodStillAtRead;
    leastOffsetRead = firstStoodStillAtRead = NONE;
    return least == NONE ? null : () -> stillFits(least) && clock.stoodStillAt() == stoodStill;
  }

  /** The open batch holds nothing, so nothing rests on earlier times. */
  public void batchIsEmpty() {
    leastOffset = offset;
  }

  /**
   * As {@link #takeCheck}, for the deadlines and lifetimes that the open batch may have begun.
   * Those need only not count from the past. Unless the check is {@code required}, it is left to
   * the peers: they would replace a suspended leader, or else refuse its batch.
   */
  public @Nullable BooleanSupplier checkOfWaits(boolean required) {
    long used = leastOffset;
    batchIsEmpty();
    // A refusal costs an election, so a machine that knows that it has slept asks first.
    boolean asks = required || (clock.missesPeer() && clock.hasJustWoken());
    return asks ? () -> wasNotBehind(used) : null;
  }

  private boolean wasNotBehind(long offsetUsed) {
    ShardClock.Estimate time = clock.estimate(passed);
    long reached = time.certain() ? time.earliest() : clock.latestReading();
    return reached - loop.millis() <= offsetUsed + ShardClock.DISPUTE_MILLIS;
  }

  private boolean stillFits(long offsetRead) {
    ShardClock.Estimate time = clock.estimate(passed);
    return time.certain()
        && time.earliest() - loop.millis() <= offsetRead + ShardClock.DISPUTE_MILLIS;
  }

  /** Whether the time has only just come into doubt, which a peer's next frame is likely to end. */
  public boolean awaitsPeers() {
    return !certain && loop.millis() - doubtedAt < ASKING_MILLIS;
  }

  /** The date for a record. It is never over a second ahead of the true time. */
  public long date() {
    return now - earliest <= MAX_CLOCK_LEAD_MILLIS ? now : earliest;
  }

  /** A time that is not behind the true one, from which deadlines and lifetimes are counted. */
  public long now() {
    return now;
  }

  /** As {@link #now}, but it goes back if the clocks do. */
  public long byClocks() {
    return byClocks;
  }

  /** A time that two clocks have passed, by which work falls due. It never goes back. */
  public long passed() {
    return passed;
  }

  /**
   * A time that has come, though one clock is wrong. It adds to the peers' readings what the
   * monotonic clock has counted since, and leaves out a clock that is known to be slow. So it is
   * about a round trip behind {@link #now}, where {@link #passed} waits for the next heartbeat.
   */
  public long reached() {
    return reached;
  }

  /**
   * The time by which outside calls are repeated. It goes on while a clock that is known to be slow
   * holds {@link #passed} back.
   */
  public long passedForCalls() {
    return earliest - passed > HELD_BACK_MILLIS ? earliest : passed;
  }

  /** Whether {@link #now} and {@link #passed} are close. */
  public boolean clocksAgree() {
    return ShardClock.agree(passed, now);
  }

  /** As {@link #now}, but what the clocks last agreed on may overrule a fast one. */
  public long latest() {
    return Math.max(passed, clock.latest());
  }

  /** The most that can have passed since {@link Loop#millis} gave {@code start}. It may be ages. */
  public long longestSince(long start) {
    return clock.longestSince(start);
  }

  /** How long the shard had gone without a batch when this leader took it. */
  public long idleMillis() {
    return idleMillis;
  }

  /** When a call's retry falls due, by {@link #passedForCalls}. */
  public long after(long delayMillis) {
    return startOfWait(passedForCalls()) + delayMillis;
  }

  /** One fast clock can't put a retry off, but a slow one can hasten it. */
  private long startOfWait(long reached) {
    return Math.min(now, reached + MAX_CLOCK_LEAD_MILLIS);
  }

  /** A wait that doubles with each failure, less up to half at random. */
  public long backOff(int failures, Retry retry) {
    double doubled = retry.firstDelay().toMillis() * Math.pow(2, failures - 1);
    long delay = (long) Math.min(doubled, (double) retry.longestDelay().toMillis());
    return delay - loop.random().nextLong(delay / 2 + 1);
  }

  /** When to try failed application code again. */
  public long retryTime(int failures) {
    return startOfWait(passed) + backOff(failures, Retry.DEFAULT);
  }
}
