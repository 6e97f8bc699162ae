package dev.skald.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.loop.Reactor;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionBalancerTest {
  private static final HttpServer.Limits LIMITS = HttpServer.Limits.of(500, 1 << 20);

  private static final class NoRoutes implements Router {
    @Override
    public Route route(RequestHead head, BooleanSupplier hurried) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void rejected(int status) {}
  }

  private final Connections withShards = share(0);
  private final Connections dedicated = share(1);
  private final ConnectionBalancer balancer =
      new ConnectionBalancer(List.of(dedicated, withShards), loop -> loop.index() == 1);

  @AfterEach
  void stop() {
    withShards.loop.shutdownGracefully();
    dedicated.loop.shutdownGracefully();
  }

  @Test
  void aFewConnectionsUseEveryLoop() {
    assertThat(deal(10)).containsExactly(5, 5);
  }

  @Test
  void aCrowdGoesToTheLoopWithoutShards() {
    assertThat(deal(400)).containsExactly(ConnectionBalancer.FEW, 400 - ConnectionBalancer.FEW);
  }

  @Test
  void theWholeLimitOfConnectionsCanBeUsed() {
    assertThat(deal(1000)).containsExactly(500, 500);
  }

  @Test
  void largeRequestsCanUseTheOtherLoopsMemory() {
    deal(400);
    dedicated.account(LIMITS.memory() / 2);

    assertThat(deal(100))
        .containsExactly(ConnectionBalancer.FEW + 100, 400 - ConnectionBalancer.FEW);
  }

  private List<Integer> deal(int connections) {
    for (int i = 0; i < connections; i++) {
      balancer.next().count.incrementAndGet();
    }
    return List.of(withShards.count.get(), dedicated.count.get());
  }

  private static Connections share(int loop) {
    return new Connections(
        new Reactor(loop, failure -> {}), new NoRoutes(), null, LIMITS, () -> {});
  }
}
