package dev.skald.node.api;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Delivery;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.node.webhook.Webhooks;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A payment that was acknowledged is used, given back once, or listed. */
class UnusedSignalsTest extends ApiFixture {
  record Wallet(long cents) {
    record Deposit(long cents) implements Command<Wallet, Long> {
      @Override
      public Reply<Wallet, Long> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.cents + cents), cents);
      }
    }

    record Keep(long cents, boolean refuse) implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
        if (refuse) {
          throw new Refusal("no");
        }
        return wallet;
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + cents);
      }
    }
  }

  /** Its input names the steps that refuse. */
  private static final Saga<String, Long> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.awaitSignal("approved", Long.class, ofHours(1));
            plan.awaitSignal("paid", Long.class, ofHours(1));
            plan.step("keep", (no, done) -> new Wallet.Keep(100, no.contains("keep")).to("ann"));
            plan.alongside()
                .step("pack", (no, done) -> new Wallet.Keep(0, no.contains("pack")).to("shop"));
            return plan.awaitSignal("fetched", Long.class, ofHours(1));
          });

  private static final Saga<String, Long> PAYMENT =
      Saga.of("payment", String.class, plan -> plan.awaitSignal("paid", Long.class, ofHours(1)));

  private static final Saga<String, Long> TREE =
      Saga.of(
          "tree",
          String.class,
          plan -> {
            plan.deadline(ofHours(2)).child("pay", PAYMENT, (in, done) -> in);
            plan.step("keep", (in, done) -> new Wallet.Keep(100, false).to("ann"));
            return plan.awaitSignal("fetched", Long.class, ofHours(1));
          });

  private static final Saga<String, Void> REFUND_FIRST =
      Saga.of(
          "refund-first",
          String.class,
          plan -> {
            plan.step("keep", (in, done) -> new Wallet.Keep(100, false).to("ann"));
            plan.awaitSignal("paid", Long.class, ofHours(1));
            return plan.step("pack", (in, done) -> new Wallet.Keep(0, true).to("shop"));
          });

  private static final Saga<String, Long> HALVES =
      Saga.of(
          "halves",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            plan.each(
                "keep",
                in -> List.of("ann", "shop"),
                key -> new Wallet.Keep(50, key.equals("shop")).to(key));
            return paid;
          });

  private static final Saga<String, Long> SECOND_TRY =
      Saga.of(
          "second-try",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            plan.step("keep", (in, done) -> new Wallet.Keep(100, true).to("ann"))
                .orElse("again", (in, done) -> new Wallet.Keep(100, false).to("ann"));
            plan.require("never", (in, done) -> false, "it must be undone");
            return paid;
          });

  private static final Saga<String, Long> NO_REFUND =
      Saga.of(
          "no-refund",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            plan.step("pack", (in, done) -> new Wallet.Keep(0, false).to("shop"));
            plan.require("never", (in, done) -> false, "it must be undone");
            return paid;
          });

  private static final App SHOP =
      App.named("shop")
          .object("wallet", new Wallet(0))
          .saga(SALE)
          .saga(PAYMENT)
          .saga(TREE)
          .saga(REFUND_FIRST)
          .saga(HALVES)
          .saga(SECOND_TRY)
          .saga(NO_REFUND);
  private static final Delivery PAID = Delivery.signal(SALE, "s", "paid", 100L);
  private static final Request CANCEL = Request.cancel("sale", "s");

  private final Cluster cluster = new Cluster(SHOP, new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
  private final Delivery refund =
      Delivery.call(new Wallet.Deposit(100), "ann", "e1", Instant.now());
  private volatile Delivery delivery = PAID.orElse(refund);

  @Test
  void aCancelDoesNotOvertakeTheStepThatRefunds() throws IOException {
    beginApproved("");
    core = r -> r instanceof Request.Signal ? sendWithCancel(r) : send(r);

    assertThat(pay()).isEqualTo(200);

    assertRefundedOnce();
  }

  @Test
  void theFallbackRunsIfNothingAfterTheWaitIsApplied() throws IOException {
    beginApproved("keep pack");

    assertThat(pay()).isEqualTo(200);

    assertRefundedOnce();
  }

  @Test
  void theFallbackRunsThoughAClientsSignalCameFirstAndWentUnused() throws IOException {
    beginApproved("keep pack");
    send(signal("paid"));
    cluster.time().runFor(2000);

    assertThat(pay()).isEqualTo(200);

    assertRefundedOnce();
  }

  @Test
  void anEarlySignalFromAClientHidesNoPayment() throws IOException {
    begin("");
    send(signal("paid"));
    assertThat(pay()).isEqualTo(429);
    send(CANCEL);

    assertThat(pay()).isEqualTo(200);

    assertListedOnce("sale", "s", 100); // The client's own signal has gone unused.
    assertThat(send(signal("paid")).status()).isEqualTo(200);
  }

  @Test
  void aSecondEventWithAnEqualSignalIsListed() throws IOException {
    beginApproved("");
    assertThat(pay()).isEqualTo(200);
    delivery = PAID.orElse(Delivery.call(new Wallet.Deposit(100), "ann", "e2", Instant.now()));

    assertThat(pay()).isEqualTo(200);

    assertListedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondPaymentGetsItsFallbackThoughTheFirstValueIsGone(boolean firstHasId)
      throws IOException {
    begin("");
    send(Request.start("payment", "s", Json.write(""), 0));
    Delivery first = Delivery.signal(PAYMENT, "s", "paid", 7L);
    delivery =
        firstHasId
            ? first.orElse(Delivery.call(new Wallet.Deposit(7), "ann", "e0", Instant.now()))
            : first;
    assertThat(pay()).isEqualTo(200);
    assertThat(send(new Request.Purge(new Address("payment", "s"), "")).status()).isEqualTo(200);
    delivery = Delivery.signal(PAYMENT, "s", "paid", 100L).orElse(refund);

    assertThat(pay()).isEqualTo(200);

    assertRefundedOnce();
  }

  @Test
  void aStepThatIsAppliedByItsFallbackUsesTheSignal() throws IOException {
    startAndPay("second-try", SECOND_TRY, "s");

    assertRefundedOnce();
  }

  @Test
  void itIsListedIfOnlyAnotherStepWasApplied() throws IOException {
    beginApproved("keep");

    assertThat(pay()).isEqualTo(200);

    assertListedOnce();
  }

  @Test
  void anEarlyOneWithNoFallbackIsListedIfItsWaitNeverBegins() throws IOException {
    delivery = PAID;
    begin("");
    assertThat(pay()).isEqualTo(200);

    send(CANCEL);

    assertListedOnce();
  }

  @Test
  void oneWithNoFallbackIsListedIfTheStepsAfterItsWaitRefuse() throws IOException {
    delivery = PAID;
    beginApproved("keep pack");

    assertThat(pay()).isEqualTo(200);

    assertListedOnce();
  }

  @Test
  void aChildSendsNoFallbackSinceItsParentMayRefund() throws IOException {
    startAndPay("tree", PAYMENT, "s~tree.pay");
    assertThat(cents()).isZero();

    send(Request.cancel("tree", "s"));

    assertListedOnce("payment", "s~tree.pay", 100);
  }

  @Test
  void noFallbackFollowsTheUndoOfAStepBeforeTheWait() throws IOException {
    startAndPay("refund-first", REFUND_FIRST, "s");

    assertListedOnce("refund-first", "s", 100);
  }

  @Test
  void itIsListedIfOnlyPartOfAStepWasApplied() throws IOException {
    startAndPay("halves", HALVES, "s");

    assertListedOnce("halves", "s", 50);
  }

  @Test
  void aClusterOfFormat4RefundsAndPutsOffAnEarlyRepeat() {
    cluster.network().trap(frame -> frame.kind() == Frames.Kind.HEARTBEAT); // No node reports.
    cluster.time().runFor(5000);
    send(Request.start("sale", "s", Json.write(""), 0));
    send(signal("paid"));
    var repeat = new Request.Signal(new Address("sale", "s"), "paid", Json.write(100), "", false);
    assertThat(send(repeat).status()).isEqualTo(429);

    sendWithCancel(signal("approved"));

    assertThat(cents()).isEqualTo(100);
  }

  @Test
  void aPaymentThatNoUndoRefundsIsGivenBackOrListed() throws IOException {
    startAndPay("no-refund", NO_REFUND, "s");
    long refunded = cents();
    assertThat(Json.tree(send(Request.inspect("no-refund", "s")).body()).path("status").asString())
        .isEqualTo("compensated");

    OpenBug.expect(
        "Nothing checks that the undo of the step after a wait gives its payment back",
        () -> assertThat(refunded == 100 || !stalled().isEmpty()).isTrue(),
        () -> assertThat(refunded).isZero());
  }

  private void assertRefundedOnce() throws IOException {
    assertThat(cents()).isEqualTo(100);
    assertThat(pay()).isEqualTo(200);
    assertThat(cents()).isEqualTo(100);
    assertThat(stalled()).isEmpty();
  }

  private void assertListedOnce() throws IOException {
    assertListedOnce("sale", "s", 0);
  }

  private void assertListedOnce(String type, String id, long refunded) throws IOException {
    assertThat(cents()).isEqualTo(refunded);
    assertThat(pay()).isEqualTo(200);
    send(Request.retry(type, id));
    assertThat(cents()).isEqualTo(refunded);
    assertThat(stalled()).singleElement().asString().contains("signal paid");
  }

  private void startAndPay(String root, Saga<String, ?> waiter, String id) throws IOException {
    delivery = Delivery.signal(waiter, id, "paid", 100L).orElse(refund);
    begin("");
    send(Request.start(root, "s", Json.write(""), 0));
    cluster.time().runFor(2000);
    assertThat(pay()).isEqualTo(200);
  }

  private void begin(String refusing) throws IOException {
    core = this::send;
    agreement = () -> cluster.node(0).host().clusterMap().agreement();
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    App app = SHOP.webhook("psp", (header, body, now) -> true, byte[].class, body -> delivery);
    webhooks.close();
    webhooks = new Webhooks(app, () -> agreement.get(), Duration.ofMinutes(1));
    start(Limits.of(100, 2 << 20), null);
    send(Request.start("sale", "s", Json.write(refusing), 0));
  }

  private void beginApproved(String refusing) throws IOException {
    begin(refusing);
    send(signal("approved"));
  }

  private static Request signal(String name) {
    return Request.signal("sale", "s", name, Json.write(100));
  }

  private int pay() throws IOException {
    return ask("POST /v1/webhooks/psp", "", "{}").status();
  }

  private long cents() {
    cluster.time().runFor(2000);
    return Json.tree(send(Request.read("wallet", "ann")).body()).at("/state/cents").asLong();
  }

  private JsonNode stalled() {
    return Json.tree(send(new Request.ListStalled(0, "", 100)).body()).path("stalled");
  }

  private synchronized Response sendWithCancel(Request request) {
    List<Response> answers = new ArrayList<>();
    cluster.node(0).submit(List.of(request, CANCEL), answers::addAll);
    cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);
    return answers.getFirst();
  }

  private synchronized Response send(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
