package dev.skald.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test is run with each node as the leader. */
class ShardClockTest {
  private static final long DAY = 86_400_000;
  private static final long MINUTE = 60_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] errors = new long[3];
  private final long[] origins = new long[3];
  private final ShardClock[] clocks = new ShardClock[3];
  private final Loop[] loops = new Loop[3];
  private long time = 1_800_000_000_000L;

  ShardClockTest() {
    for (int node = 0; node < 3; node++) {
      start(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneWrongClockChangesNothing(int leader) {
    roundTrip(leader, (leader + 1) % 3, 0, 0);
    roundTrip(leader, (leader + 2) % 3, 0, 0);
    for (int wrong = 0; wrong < 3; wrong++) {
      for (long error : new long[] {DAY, -DAY}) {
        errors[wrong] = error;
        roundTrip(leader, (leader + 1) % 3, 0, 0);
        roundTrip(leader, (leader + 2) % 3, 0, 0);
        assertThat(clocks[leader].now()).isBetween(time, time + 2);
        assertThat(clocks[leader].passed()).isEqualTo(time);
        errors[wrong] = 0;
      }
    }
  }

  /** Until then, it looks like a peer that ran on while the other two stood still. */
  @Test
  void aPeerThatIsFastWhenFirstHeardIsOutvotedByTheNextRoundTrip() {
    errors[2] = DAY;
    roundTrip(0, 1, 0, 0);
    roundTrip(0, 2, 0, 0);
    assertThat(clocks[0].estimate(0).certain()).isFalse();
    assertThat(clocks[0].passed()).isEqualTo(time);

    time += 100;
    roundTrip(0, 1, 0, 0);

    assertThat(clocks[0].estimate(0)).isEqualTo(new ShardClock.Estimate(time, time, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSlowClockAndADelayedOnlyPeerDoNotShortenADelay(int leader) {
    errors[leader] = -20_000;
    roundTrip(leader, (leader + 1) % 3, 100, 3700);
    assertThat(clocks[leader].now()).isBetween(time, time + 102);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void norDoAClockAndAReadingThatAreBehindByTheSame(int leader) {
    errors[leader] = -500;
    roundTrip(leader, (leader + 1) % 3, 0, 500);
    roundTrip(leader, (leader + 2) % 3, 0, 0);
    assertThat(clocks[leader].now()).isBetween(time, time + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneSlowFrameDoesNotLengthenADelay(int leader) {
    roundTrip(leader, (leader + 1) % 3, 1, 1);
    roundTrip(leader, (leader + 1) % 3, 300, 1);
    assertThat(clocks[leader].now()).isEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anAnswerToAnEarlierRunIsNoRoundTrip(int leader) {
    int peer = (leader + 1) % 3;
    errors[leader] = -20_000;
    time += 5000;
    clocks[peer].read(leader, frameOf(leader), true);
    Input late = frameOf(peer);
    start(leader);
    time += 5000;
    roundTrip(leader, peer, 0, 0);
    clocks[leader].read(peer, late, true);
    assertThat(clocks[leader].now()).isBetween(time, time + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStepOfEitherOfTwoClocksAddsNothingToAnAge(int leader) {
    int peer = (leader + 1) % 3;
    for (int wrong : new int[] {leader, peer}) {
      start(leader);
      talk(leader, peer);
      long began = time;
      long start = millis(leader);
      errors[wrong] = DAY;
      talk(leader, peer);
      assertThat(clocks[leader].latest()).isBetween(time, time + 2 * MINUTE);
      assertThat(clocks[leader].longestSince(start)).isEqualTo(time - began + MINUTE);
      errors[wrong] = 0;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aClockThatHasLeaptAheadOfTheOnlyOtherIsNotFollowed(int leader) {
    int peer = (leader + 1) % 3;
    for (int wrong : new int[] {leader, peer}) {
      start(leader);
      talk(leader, peer);
      errors[wrong] = DAY;
      for (int hours = 0; hours < 3; hours++) {
        talk(leader, peer);
        assertThat(clocks[leader].now()).isBetween(time, time + 2);
        time += 60 * MINUTE;
      }
      errors[wrong] = 0;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 20_000, DAY, -2000, -20_000, -DAY})
  void aStepOfEitherOfTwoClocksIsNotFollowed(long error) {
    for (int wrong = 0; wrong < 2; wrong++) {
      start(0);
      talk(0, 1);
      errors[wrong] = error;
      for (int beat = 0; beat < 50; beat++) {
        time += 100;
        roundTrip(0, 1, 1, 1);
        ShardClock.Estimate estimate = clocks[0].estimate(0);
        assertThat(estimate.certain() || beat == 0).isTrue();
        assertThat(!estimate.certain() || Math.abs(estimate.now() - time) < 10).isTrue();
      }
      errors[wrong] = 0;
    }
  }

  @Test
  void ofTwoClocksWithinASecondTheLaterIsFollowed() {
    talk(0, 1);
    for (long error : new long[] {800, 0, -800}) {
      errors[1] = error;
      talk(0, 1);

      ShardClock.Estimate estimate = clocks[0].estimate(0);
      assertThat(estimate.certain()).isTrue();
      assertThat(estimate.now() - time).isBetween(0L, Math.max(error, 0) + 2);
    }
  }

  @Test
  void aClockThatWasFastBeforeItsLeaderBeganLeavesTheTimeInDoubtUntilAThirdIsHeard() {
    errors[1] = DAY;
    talk(0, 1);
    assertThat(clocks[0].estimate(time - MINUTE).certain()).isFalse();

    roundTrip(0, 2, 0, 0);
    assertThat(clocks[0].estimate(time - MINUTE))
        .isEqualTo(new ShardClock.Estimate(time, time, true));
  }

  @Test
  void aClockThatIsBehindTheLastCommitIsTheWrongOne() {
    errors[1] = -10 * MINUTE;
    talk(0, 1);
    long committed = time - MINUTE;
    for (int minutes = 0; minutes < 20; minutes++) {
      assertThat(clocks[0].estimate(committed))
          .isEqualTo(new ShardClock.Estimate(time, time, true));
      time += MINUTE;
      talk(0, 1);
    }
  }

  @Test
  void aLeaderThatSleptTakesNoOldReadingForFresh() {
    talk(0, 1);
    talk(0, 2);
    roundTrip(0, 1, 0, 0);
    sleep(MINUTE, 0);
    assertThat(clocks[0].now()).isEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 20_000, DAY})
  void aLeaderThatWasSuspendedIsNotBehindOnceItHasHeardAnyPeer(long span) {
    talk(0, 1);
    talk(0, 2);
    roundTrip(0, 1, 0, 0);
    assertThat(clocks[0].now()).isEqualTo(time);
    sleep(span, 0);
    errors[0] -= span;

    clocks[0].read(1, frameOf(1), true);
    assertThat(clocks[0].now()).isGreaterThanOrEqualTo(time);
    talk(0, 1);
    assertThat(clocks[0].now()).isBetween(time, time + 2);
    assertThat(clocks[0].estimate(0).certain()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneRoundTripShowsThatATimeWasReadAfterASuspension(boolean peerRestarted) {
    talk(0, 1);
    talk(0, 2);
    roundTrip(0, 1, 0, 0);
    sleep(MINUTE, 0);
    errors[0] -= MINUTE;
    if (peerRestarted) {
      start(1);
    }
    ShardTime turns = new ShardTime(clocks[0], loops[0], 0, 0);
    turns.handlerRead(turns.offset(), turns.stoodStillAt());
    BooleanSupplier wasRight = turns.takeCheck();

    roundTrip(0, 1, 0, 0);

    assertThat(wasRight.getAsBoolean()).isFalse();
    turns.readClocks();
    assertThat(turns.certain() ? turns.now() : time).isGreaterThanOrEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000, DAY, -DAY})
  void aPeerWhoseClockStaysWrongShowsNoSuspension(long error) {
    errors[1] = error + 20;
    talk(0, 1);
    talk(0, 2);
    talk(0, 1);
    ShardTime turns = new ShardTime(clocks[0], loops[0], 0, 0);
    assertThat(turns.takeCheck()).isNull();
    turns.handlerRead(turns.offset(), turns.stoodStillAt());
    BooleanSupplier wasRight = turns.takeCheck();

    for (int beat = 0; beat < 20; beat++) {
      roundTrip(0, 1, 0, beat % 2 * 50L);
    }

    assertThat(wasRight.getAsBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1500, false", "1500, true"})
  void aFollowerTrustsASuspendedLeaderOnlyOnceThatHasNoticed(long delay, boolean restarted) {
    for (int suspension = 0; suspension < 3; suspension++) {
      for (int beat = 0; beat < 3; beat++) {
        assertThat(roundTrip(0, 1, delay, delay)).isFalse();
      }
      assertThat(clocks[1].hasHeardUs(0)).isTrue();
      sleep(5000, 0);
      errors[0] -= 5000;
      if (restarted) {
        start(1);
      }

      clocks[1].read(0, frameOf(0), true);
      clocks[1].read(0, frameOf(0), true);

      assertThat(clocks[1].hasHeardUs(0)).isFalse();
      assertThat(roundTrip(0, 1, delay, delay)).isTrue();
    }
  }

  @Test
  void aDeadPeersLastReadingDoesNotOutvoteOneThatRestartedDuringASuspension() {
    talk(0, 1);
    talk(0, 2);
    roundTrip(0, 1, 0, 0);
    sleep(MINUTE, 0);
    errors[0] -= MINUTE;
    start(1);

    for (int beat = 0; beat < 40; beat++) {
      roundTrip(0, 1, 1, 1);
      assertThat(clocks[0].now()).isGreaterThanOrEqualTo(time - 1);
      time += 100;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 240, 810})
  void aDeadPeersLateFrameDoesNotOutvoteTheWitnessOfASuspension(long millis) {
    talk(0, 1);
    roundTrip(0, 2, 0, 0);
    Input question = frameOf(0);
    sleep(20, 0);
    errors[0] -= 20;
    clocks[2].read(0, question, false);
    sleep(10, 0);
    errors[0] -= 10;
    Input late = frameOf(2);
    sleep(millis - 30, 0);
    errors[0] -= millis - 30;

    roundTrip(0, 1, 1, 1);
    roundTrip(0, 1, 1, 1);
    time += 10;
    clocks[0].read(2, late, true);

    assertThat(clocks[0].now()).isGreaterThanOrEqualTo(time - 1);
  }

  @Test
  void framesThatPiledUpDuringASuspensionShowIt() {
    talk(0, 1);
    List<Input> waiting = new ArrayList<>();
    for (int beat = 0; beat < 50; beat++) {
      sleep(100, 0);
      errors[0] -= 100;
      waiting.add(frameOf(1));
    }

    assertThat(waiting).filteredOn(frame -> clocks[0].read(1, frame, true)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, -DAY})
  void neitherAPauseNorAStepOfAClockPassesForASuspension(long error) {
    talk(0, 1);
    for (int wrong = 0; wrong < 2; wrong++) {
      for (long step : new long[] {error, 0}) {
        errors[wrong] = step;
        assertThat(roundTrip(0, 1, 0, 0)).isFalse();
        time += MINUTE;
        assertThat(roundTrip(0, 1, 0, 0)).isFalse();
        assertThat(roundTrip(0, 1, 0, 0)).isFalse();
      }
    }
  }

  /** A machine that is suspended loses the time on both of its clocks. One that sleeps does not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noMixOfSleepsRestartsAndOneWrongClockShortensAnAge(int leader) {
    int bounded = 0;
    for (int run = 0; run < 2000; run++) {
      Arrays.fill(errors, 0);
      IntStream.range(0, 3).forEach(this::start);
      int wrong = random.nextInt(3);
      long began = time;
      long start = millis(leader);
      for (int step = 0; step < 12; step++) {
        int peer = (leader + random.nextInt(1, 3)) % 3;
        long span = random.nextLong(1L << random.nextInt(14, 28));
        switch (random.nextInt(10)) {
          case 0 -> errors[wrong] = random.nextInt(-1, 2) * DAY;
          case 1 -> sleep(span, 0, 1, 2);
          case 2 -> sleep(span, random.nextInt(3));
          case 3 -> {
            sleep(span, wrong);
            errors[wrong] -= span;
          }
          case 4 -> start(peer);
          case 5 -> {
            began = time;
            start = millis(leader);
          }
          default -> {}
        }
        // Each fault shows, at least to one peer, before the next.
        talk(leader, peer);
        long longest = clocks[leader].longestSince(start);
        assertThat(longest).isGreaterThanOrEqualTo(time - began);
        assertThat(clocks[leader].latest()).isGreaterThanOrEqualTo(time - 10);
        bounded += longest < Stopwatch.UNBOUNDED ? 1 : 0;
      }
    }
    assertThat(bounded).isGreaterThan(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPeerThatDiedWhileTheLeaderWasSuspendedVouchesForNothing(int leader) {
    int peer = (leader + 1) % 3;
    talk(leader, peer);
    talk(leader, (leader + 2) % 3);
    long start = millis(leader) - 1;
    sleep(DAY, leader);
    errors[leader] = -DAY;

    roundTrip(leader, peer, 0, 0);
    assertThat(clocks[leader].longestSince(start)).isGreaterThan(DAY);
    talk(leader, peer);
    assertThat(clocks[leader].longestSince(start)).isGreaterThan(DAY);
    assertThat(clocks[leader].latest()).isGreaterThanOrEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFastPeerThatRestartsWithItsClockSetLeavesNoCeilingBehind(int leader) {
    int peer = (leader + 1) % 3;
    talk(leader, (leader + 2) % 3);
    errors[peer] = 10 * MINUTE;
    talk(leader, peer);
    errors[peer] = 0;
    start(peer);

    clocks[leader].read(peer, frameOf(peer), true);
    assertThat(clocks[leader].estimate(0).certain()).isFalse();

    roundTrip(leader, peer, 0, 0);
    assertThat(clocks[leader].estimate(0)).isEqualTo(new ShardClock.Estimate(time, time, true));
  }

  /** Time passes, but not on the monotonic clocks of these nodes. */
  private void sleep(long millis, int... nodes) {
    time += millis;
    for (int node : nodes) {
      origins[node] += millis;
    }
  }

  private long millis(int node) {
    return time - origins[node];
  }

  /** Five seconds of heartbeats. */
  private void talk(int leader, int peer) {
    for (int beat = 0; beat < 10; beat++) {
      time += 500;
      roundTrip(leader, peer, 0, 0);
    }
  }

  /** Returns whether the leader finds that it has stood still. */
  private boolean roundTrip(int leader, int peer, long there, long back) {
    Input question = frameOf(leader);
    time += there;
    clocks[peer].read(leader, question, true);
    Input answer = frameOf(peer);
    time += back;
    return clocks[leader].read(peer, answer, true);
  }

  private Input frameOf(int node) {
    return new Input(clocks[node].writeTo(new Output(32)).toBytes());
  }

  private void start(int node) {
    origins[node] = time + random.nextInt();
    Loop loop =
        (Loop)
            Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "wallMillis" -> time + errors[node];
                      case "millis" -> millis(node);
                      default -> random;
                    });
    loops[node] = loop;
    clocks[node] = new ShardClock(loop, Topology.even(3, 1).shards().getFirst(), node);
  }
}
