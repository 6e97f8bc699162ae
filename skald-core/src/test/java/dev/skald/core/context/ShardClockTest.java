package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.Topology;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test is run with each node as the leader. */
class ShardClockTest {
  private static final long DAY = 86_400_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] errors = new long[3];
  private final ShardClock[] clocks = new ShardClock[3];
  private long time = 1_800_000_000_000L;

  ShardClockTest() {
    for (int node = 0; node < 3; node++) {
      start(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneWrongClockChangesNothing(int leader) {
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
    clocks[peer].read(leader, frameOf(leader));
    Input late = frameOf(peer);
    start(leader);
    time += 5000;
    roundTrip(leader, peer, 0, 0);
    clocks[leader].read(peer, late);
    assertThat(clocks[leader].now()).isBetween(time, time + 2);
  }

  private void roundTrip(int leader, int peer, long there, long back) {
    Input question = frameOf(leader);
    time += there;
    clocks[peer].read(leader, question);
    Input answer = frameOf(peer);
    time += back;
    clocks[leader].read(peer, answer);
  }

  private Input frameOf(int node) {
    return new Input(clocks[node].writeTo(new Output(32)).toBytes());
  }

  private void start(int node) {
    long origin = time + random.nextInt();
    Loop loop =
        (Loop)
            Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "wallMillis" -> time + errors[node];
                      case "millis" -> time - origin;
                      default -> random;
                    });
    clocks[node] = new ShardClock(loop, Topology.even(3, 1).shards().getFirst(), node);
  }
}
