package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.api.Refusal;
import dev.skald.testkit.Bank.Payout;
import dev.skald.testkit.Bank.Wallet;
import dev.skald.testkit.Bank.Wires;
import dev.skald.testkit.SagaRun.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimTest {
  private final Sim sim = Sim.of(Bank.app());

  @Test
  void callsAreTypedAndSurviveARestart() throws Refusal {
    sim.send(new Wallet.TopUp(400), "ada");
    sim.restart();

    assertThat(sim.state(Wallet.class, "ada")).isEqualTo(new Wallet(400));
    assertThat(sim.call(new Wallet.Covers(401), "ada")).isFalse();
    assertThat(sim.call(new Wallet.SetAllowance("0 9 * * *"), "ada")).containsExactly(400L);
    assertThatThrownBy(() -> sim.send(new Wallet.TopUp(0), "ada"))
        .isInstanceOf(Refusal.class)
        .hasMessage("the amount must be positive");
  }

  @Test
  void advancingFiresEachOccurrenceAndNoneEarly() throws Refusal {
    sim.call(new Wallet.SetAllowance("0 9 * * *"), "ada");
    sim.call(new Wallet.SetAllowance("30 * * * *"), "bob");

    sim.advance(Duration.between(sim.now(), Instant.parse("2030-01-01T08:59:59Z")));
    assertThat(sim.state(Wallet.class, "ada").cents()).isZero();
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.state(Wallet.class, "ada").cents()).isEqualTo(1);
    sim.advance(Duration.ofDays(30));
    assertThat(sim.state(Wallet.class, "ada").cents()).isEqualTo(31);
    assertThat(sim.state(Wallet.class, "bob").cents()).isEqualTo(9 + 30 * 24);
  }

  @Test
  void aFakeServiceSeesRetriesUnderOneKey() throws Refusal {
    List<String> keys = new ArrayList<>();
    sim.serve(
        "wires.example",
        request -> {
          keys.add(request.header("idempotency-key").orElseThrow());
          return switch (keys.size()) {
            case 1 -> throw new IOException("reset");
            case 2 -> FakeResponse.status(429).withHeader("Retry-After", "5");
            default -> FakeResponse.json(200, "wired " + request.json(Wires.Send.class).cents());
          };
        });
    sim.send(new Wallet.TopUp(400), "ada");
    Instant start = sim.now();

    assertThat(sim.start(Bank.PAYOUT, "p", new Payout("ada", 150)).result(String.class))
        .isEqualTo("wired 150");
    assertThat(keys).hasSize(3).containsOnly(keys.getFirst());
    assertThat(Duration.between(start, sim.now()))
        .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(7));
  }

  @Test
  void sagasTakeSignalsCancelsAndTimeOuts() throws Refusal {
    sim.send(new Wallet.TopUp(300), "ada");
    SagaRun<Boolean> approved = sim.start(Bank.APPROVED_DEBIT, "a", new Payout("ada", 100));
    SagaRun<Boolean> cancelled = sim.start(Bank.APPROVED_DEBIT, "b", new Payout("ada", 100));
    SagaRun<Boolean> forgotten = sim.start(Bank.APPROVED_DEBIT, "c", new Payout("ada", 100));
    sim.advance(Duration.ofDays(2));

    approved.signal("approval", true);
    assertThat(approved.result(Boolean.class)).isTrue();
    assertThat(approved.cancel()).isFalse();
    assertThat(cancelled.cancel()).isTrue();
    assertThat(forgotten.status()).isEqualTo(Status.RUNNING);
    assertThat(forgotten.await()).isEqualTo(Status.COMPENSATED);
    assertThat(sim.state(Wallet.class, "ada")).isEqualTo(new Wallet(200));
  }

  @Test
  void aRefusalIsReportedWithItsReason() {
    SagaRun<String> run = sim.start(Bank.PAYOUT, "p", new Payout("nobody", 1));

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).contains("too poor");
    assertThatThrownBy(() -> run.result(String.class)).hasMessageContaining("too poor");
  }

  @Test
  void waitingForAServiceThatIsNotFakedFailsWithTheCause() throws Refusal {
    sim.send(new Wallet.TopUp(400), "ada");
    SagaRun<String> run = sim.start(Bank.PAYOUT, "p", new Payout("ada", 150));

    assertThatThrownBy(run::await)
        .hasMessageContaining("no fake service answers for wires.example");
    assertThat(run.stalled()).isPresent();
  }

  @Test
  void exploringPassesASoundApplication() {
    Sim.explore(20, Bank::app, each -> payOut(each, true));
  }

  @Test
  void schedulesKeepTheirCountWhileExploring() {
    Sim.explore(
        5,
        Bank::app,
        each -> {
          each.call(new Wallet.SetAllowance("30 * * * *"), "ada");
          each.advance(Duration.ofDays(1));
          assertThat(each.state(Wallet.class, "ada").cents()).isEqualTo(24);
        });
  }

  @Test
  void exploringFindsAServiceThatIgnoresKeysAndReplaysIt() {
    Sim.Scenario careless = each -> payOut(each, false);
    String failure = catchThrowable(() -> Sim.explore(200, Bank::app, careless)).getMessage();
    assertThat(failure).contains("money is conserved");

    long seed = Long.parseLong(failure.split(" ", -1)[1]);
    assertThatThrownBy(() -> Sim.replay(seed, Bank::app, careless)).hasMessage(failure);
  }

  @Test
  void fiveCopiesAreExploredOnFiveNodesThatAllMeetFaults() {
    List<String> trace = new ArrayList<>();
    for (int seed = 1; seed <= 10; seed++) {
      Sim.withReplicas(5).run(seed, Bank.app(), each -> payOut(each, true), trace::add);
    }

    for (String node : List.of("n0", "n1", "n2", "n3", "n4")) {
      assertThat(trace).anyMatch(line -> line.contains(node + " loses power"));
    }
  }

  @Test
  void aFailureWithFiveCopiesSaysHowToReplayIt() {
    Explorer five = Sim.withReplicas(5);
    Sim.Scenario careless = each -> payOut(each, false);
    String failure = catchThrowable(() -> five.explore(200, Bank::app, careless)).getMessage();
    long seed = Long.parseLong(failure.split(" ", -1)[1]);

    assertThat(failure).contains("Sim.withReplicas(5).replay(" + seed, "money is conserved");
    assertThatThrownBy(() -> five.replay(seed, Bank::app, careless)).hasMessage(failure);
  }

  @Test
  void onlyThreeOrFiveCopiesAreExplored() {
    assertThatThrownBy(() -> Sim.withReplicas(4)).hasMessage("A shard has 3 or 5 replicas, not 4");
  }

  private static void payOut(Sim sim, boolean honoursKeys) throws Refusal {
    Map<String, Long> wired = new HashMap<>();
    sim.serve(
        "wires.example",
        request -> {
          String key = request.header("Idempotency-Key").orElseThrow();
          wired.put(honoursKeys ? key : "n" + wired.size(), request.json(Wires.Send.class).cents());
          return FakeResponse.json(200, "ok");
        });
    sim.invariant(
        "money is conserved",
        () ->
            assertThat(sim.state(Wallet.class, "ada").cents())
                .isEqualTo(1000 - wired.values().stream().mapToLong(Long::longValue).sum()));
    sim.send(new Wallet.TopUp(1000), "ada");
    for (int i = 0; i < 10; i++) {
      sim.start(Bank.PAYOUT, "p" + i, new Payout("ada", sim.random().nextInt(1, 200)));
    }
  }
}
