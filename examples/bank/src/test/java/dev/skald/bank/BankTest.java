package dev.skald.bank;

import static dev.skald.testkit.SagaRun.Status.COMPENSATED;
import static dev.skald.testkit.SagaRun.Status.COMPLETED;
import static dev.skald.testkit.SagaRun.Status.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.Sim;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BankTest {
  private static final ZoneId STOCKHOLM = ZoneId.of("Europe/Stockholm");

  private final Sim sim = Sim.of(app());
  private FakeClearing clearing;

  @BeforeEach
  void openAccounts() throws Refusal {
    clearing = open(sim);
    sim.settle();
  }

  @Test
  void theClearingHouseNumbersEachAccount() {
    assertThat(List.of(account("ann").number(), account("bob").number()))
        .containsExactlyInAnyOrder("no-0", "no-1");
  }

  @Test
  void aTransferMovesAllOrNothing() {
    assertThat(transfer("t1", "bob", 300).await()).isEqualTo(COMPLETED);
    assertThat(transfer("t2", "bob", 701).await()).isEqualTo(COMPENSATED);
    assertThat(transfer("t3", "nobody", 1).await()).isEqualTo(COMPENSATED);

    assertAtRest("ann", 700);
    assertAtRest("bob", 300);
  }

  @Test
  void anApprovedWireOutlastsAnOutageAndCannotBeCancelled() {
    SagaRun<String> wire = wire("w");
    clearing.down = true;
    wire.signal("approval", new Wire.Approval(true));
    sim.advance(Duration.ofMinutes(2));
    assertThat(wire.cancel()).isFalse();
    sim.restart();
    clearing.down = false;

    assertThat(wire.result(String.class)).isEqualTo("ref-2");
    assertThat(clearing.paid).isEqualTo(400);
    assertAtRest("ann", 600);
  }

  @Test
  void aRejectedWireIsReturned() {
    SagaRun<String> wire = wire("w");
    wire.signal("approval", new Wire.Approval(false));

    assertThat(wire.await()).isEqualTo(COMPENSATED);
    assertThat(wire.reason()).isEqualTo("not approved");
    sim.restart();
    assertThat(wire.signal("approval", new Wire.Approval(false))).as("a repeat").isTrue();
    assertThat(wire.signal("approval", new Wire.Approval(true))).as("another value").isFalse();
    assertThat(clearing.paid).isZero();
    assertAtRest("ann", 1000);
  }

  @Test
  void anUnansweredWireIsReturnedAfterADay() {
    SagaRun<String> wire = wire("w");
    sim.advance(Duration.ofHours(23));
    assertThat(wire.status()).isEqualTo(RUNNING);
    assertThat(account("ann").balance()).isEqualTo(600);
    assertThatThrownBy(() -> sim.call(new Account.Close(), "ann"))
        .hasMessageContaining("under way");

    sim.advance(Duration.ofHours(2));
    assertThat(wire.status()).isEqualTo(COMPENSATED);
    assertAtRest("ann", 1000);
  }

  @Test
  void aStandingOrderKeepsLocalTimeAndRecordsEachOutcome() throws Refusal {
    sim.send(new Account.SetOrder(rent(250)), "ann");
    advanceTo("2030-03-01T07:59:00Z");
    assertAtRest("bob", 500);
    advanceTo("2030-04-01T06:59:00Z"); // Summer time has begun.
    assertAtRest("bob", 750);
    advanceTo("2030-04-01T07:01:00Z");
    assertAtRest("bob", 1000);
    assertThat(orders()).containsExactly(new Account.Standing(rent(250), "paid"));

    advanceTo("2030-05-02T00:00:00Z");
    assertThat(orders()).containsExactly(new Account.Standing(rent(250), "not enough money"));
    assertAtRest("ann", 0);
  }

  @Test
  void aStandingOrderIsReplacedAndCancelled() throws Refusal {
    sim.send(new Account.SetOrder(rent(250)), "ann");
    sim.send(new Account.SetOrder(rent(10)), "ann");
    advanceTo("2030-01-02T00:00:00Z");
    sim.send(new Account.CancelOrder("rent"), "ann");
    advanceTo("2030-03-02T00:00:00Z");

    assertAtRest("bob", 10);
    assertThat(orders()).isEmpty();
  }

  @Test
  void closingLeavesNothingForTheNextOwner() throws Refusal {
    sim.send(new Account.SetOrder(rent(1)), "ann");
    assertThat(sim.call(new Account.Close(), "ann")).isEqualTo(1000);
    assertThat(account("ann")).isEqualTo(Account.CLOSED);

    sim.send(new Account.Open("Another Ann"), "ann");
    sim.send(new Account.Deposit(5), "ann");
    advanceTo("2030-02-02T00:00:00Z");
    assertThat(orders()).isEmpty();
    assertAtRest("ann", 5);
  }

  @Test
  void moneyIsConservedWhateverFails() {
    Sim.explore(
        30,
        BankTest::app,
        faulty -> {
          FakeClearing house = open(faulty);
          faulty.send(new Account.Open("Cy"), "cy");
          faulty.send(new Account.Deposit(300), "cy");
          faulty.invariant(
              "money is conserved",
              () -> {
                List<Account> all =
                    Stream.of("ann", "bob", "cy").map(k -> faulty.state(Account.class, k)).toList();
                assertThat(all.stream().mapToLong(Account::balance).sum() + house.paid)
                    .isEqualTo(1300);
                assertThat(all).allMatch(a -> a.balance() >= 0 && a.underWay() == 0);
              });
          for (int i = 0; i < 6; i++) {
            faulty.start(Transfer.SAGA, "out" + i, new Transfer("ann", "bob", 200));
            faulty.start(Transfer.SAGA, "back" + i, new Transfer("bob", "ann", 150));
            SagaRun<String> wire = faulty.start(Wire.SAGA, "w" + i, new Wire("cy", "SE1", 50));
            boolean granted = faulty.random().nextInt(3) > 0;
            assertThat(wire.signal("approval", new Wire.Approval(granted))).isTrue();
            if (!granted) {
              assertThat(wire.await()).isEqualTo(COMPENSATED);
            } else if (faulty.random().nextBoolean()) {
              wire.cancel(); // It may or may not come before the point of no return.
            }
          }
        });
  }

  private static App app() {
    return Bank.app(URI.create("https://clearing.example"));
  }

  private static FakeClearing open(Sim sim) throws Refusal {
    FakeClearing clearing = new FakeClearing();
    sim.serve("clearing.example", clearing);
    sim.send(new Account.Open("Ann"), "ann");
    sim.send(new Account.Open("Bob"), "bob");
    sim.send(new Account.Deposit(1000), "ann");
    return clearing;
  }

  private static StandingOrder rent(long amount) {
    return new StandingOrder("rent", "bob", amount, 1, STOCKHOLM);
  }

  private SagaRun<Void> transfer(String id, String to, long amount) {
    return sim.start(Transfer.SAGA, id, new Transfer("ann", to, amount));
  }

  private SagaRun<String> wire(String id) {
    return sim.start(Wire.SAGA, id, new Wire("ann", "SE1", 400));
  }

  private List<Account.Standing> orders() throws Refusal {
    return sim.call(new Account.Orders(""), "ann");
  }

  private void advanceTo(String time) {
    sim.advance(Duration.between(sim.now(), Instant.parse(time)));
  }

  private Account account(String key) {
    return sim.state(Account.class, key);
  }

  private void assertAtRest(String key, long balance) {
    assertThat(account(key).balance()).isEqualTo(balance);
    assertThat(account(key).underWay()).isZero();
  }
}
