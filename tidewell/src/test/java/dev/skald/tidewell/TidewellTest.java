package dev.skald.tidewell;

import static dev.skald.testkit.SagaRun.Status.COMPENSATED;
import static dev.skald.testkit.SagaRun.Status.COMPENSATING;
import static dev.skald.testkit.SagaRun.Status.COMPLETED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Refusal;
import dev.skald.model.json.Json;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.Sim;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TidewellTest {
  private final Sim sim = Sim.of(Tidewell.app(URI.create("http://pay.example/")));
  private final List<FakeRequest> calls = new ArrayList<>();
  private final ArrayDeque<Integer> nextStatuses = new ArrayDeque<>();
  private int refundStatus = 200;
  private byte[] answerBody = Json.write(Map.of("id", "ch_1", "extra", true));

  @BeforeEach
  void stockUp() throws Refusal {
    sim.serve(
        "pay.example",
        request -> {
          calls.add(request);
          int usual = request.path().equals("/v1/refunds") ? refundStatus : 200;
          int status = nextStatuses.isEmpty() ? usual : nextStatuses.remove();
          return new FakeResponse(status, Map.of(), answerBody);
        });
    sim.send(new Stock.Restock(10), "s1");
    sim.send(new Wallet.Deposit(1000), "c1");
  }

  @Test
  void unsettledAnswersAreRepeatedUnderOneKey() {
    nextStatuses.addAll(List.of(409, 429, 500));
    assertThat(checkout("GB").await()).isEqualTo(COMPLETED);
    assertThat(calls).hasSize(4);
    assertThat(calls.stream().map(call -> call.header("Idempotency-Key")).distinct()).hasSize(1);
    assertThat(calls.getFirst().json(Payments.Charge.class))
        .isEqualTo(new Payments.Charge("o1", 1500, "ok"));
    assertThat(sim.state(Order.class, "o1").shipment().chargeId()).isEqualTo("ch_1");
    assertThat(sim.state(Stock.class, "s1")).isEqualTo(new Stock(5, 5));
    assertThat(sim.state(Wallet.class, "c1")).isEqualTo(new Wallet(500, 500));
  }

  @Test
  void aDeclineIsNotRefunded() {
    nextStatuses.add(402);
    SagaRun<Void> run = checkout("GB");
    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(run.reason()).contains("declined");
    assertThat(calls).hasSize(1);
    assertNothingIsHeld();
  }

  @Test
  void aFailingRefundHoldsNoStockAndOnlyTheProviderCanSayThatItIsDone() {
    refundStatus = 500;
    SagaRun<Void> run = checkout("ZZ");
    sim.advance(Duration.ofMinutes(1));
    assertThat(run.status()).isEqualTo(COMPENSATING);
    assertNothingIsHeld();
    refundStatus = 400;
    for (String body : List.of("<html>Bad request</html>", "", "{\"detail\": \"No key\"}")) {
      answerBody = body.getBytes(UTF_8);
      sim.advance(Duration.ofMinutes(1));
      assertThat(run.status()).isEqualTo(COMPENSATING);
    }
    answerBody = Json.write(Map.of("code", "already_refunded"));
    assertThat(run.await()).isEqualTo(COMPENSATED);
  }

  @Test
  void whatIsHeldCountsTowardsOverflow() throws Refusal {
    assertThat(checkout("GB").await()).isEqualTo(COMPLETED);
    assertThatThrownBy(() -> sim.send(new Stock.Restock(Long.MAX_VALUE - 9), "s1"))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> sim.send(new Wallet.Deposit(Long.MAX_VALUE - 999), "c1"))
        .isInstanceOf(Refusal.class);
    sim.send(new Stock.Restock(Long.MAX_VALUE - 10), "s1");
    assertThat(sim.state(Stock.class, "s1")).isEqualTo(new Stock(Long.MAX_VALUE - 5, 5));
  }

  @Test
  void theLastSixteenRemindersAreKept() throws Refusal {
    for (int i = 1; i <= 18; i++) {
      sim.send(new Customer.Remind("r" + i, sim.now().plusSeconds(60L * i).toEpochMilli()), "c1");
    }
    sim.advance(Duration.ofHours(1));
    Customer customer = sim.state(Customer.class, "c1");
    assertThat(customer.remindersFired()).isEqualTo(18);
    assertThat(customer.reminders()).hasSize(16).allMatch(r -> r.firedAt() >= r.dueAt());
    assertThat(customer.reminders().getFirst().id()).isEqualTo("r3");
  }

  @Test
  void theDigestSurvivesTheLargestSeq() throws Refusal {
    sim.send(new Customer.Track(1, null), "c1");
    sim.send(new Customer.Track(Long.MAX_VALUE, null), "c1");
    assertThat(sim.state(Customer.class, "c1").digest())
        .isEqualTo(291_172_034); // (31 + 2^63 - 1) mod p
  }

  private SagaRun<Void> checkout(String country) {
    List<Checkout.Line> lines = List.of(new Checkout.Line("s1", 2), new Checkout.Line("s1", 3));
    return sim.start(
        Checkout.SAGA,
        "o1",
        new Checkout("c1", lines, 500, 1500, "ok", new Checkout.Address(country), null));
  }

  private void assertNothingIsHeld() {
    assertThat(sim.state(Stock.class, "s1")).isEqualTo(new Stock(10, 0));
    assertThat(sim.state(Wallet.class, "c1")).isEqualTo(new Wallet(1000, 0));
    assertThat(sim.state(Order.class, "o1").shipment()).isNull();
  }
}
