package dev.skald.node.api;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Delivery;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.node.webhook.Webhooks;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  private static final AtomicBoolean OPEN = new AtomicBoolean();

  private static final Saga<String, Long> KEPT_PAYMENT =
      Saga.of(
          "kept-payment",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            return paid.refundedBy(
                plan.step("keep", (in, done) -> new Wallet.Keep(100, false).to("ann")));
          });

  /** Its input names the steps that refuse. */
  private static final Saga<String, Long> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.awaitSignal("approved", Long.class, ofHours(1));
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            paid.refundedBy(
                plan.step(
                    "keep", (no, done) -> new Wallet.Keep(100, no.contains("keep")).to("ann")));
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
            paid.refundedBy(
                plan.each(
                    "keep",
                    in -> List.of("ann", "shop"),
                    key -> new Wallet.Keep(50, key.equals("shop")).to(key)));
            return paid;
          });

  private static final Saga<String, Long> SECOND_TRY =
      Saga.of(
          "second-try",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            paid.refundedBy(
                plan.step("keep", (in, done) -> new Wallet.Keep(100, true).to("ann"))
                    .orElse("again", (in, done) -> new Wallet.Keep(100, false).to("ann")));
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

  /** Its refunding step comes second, and runs only for the input "keep". */
  private static Saga<String, Long> later(boolean declared) {
    return Saga.of(
        "later",
        String.class,
        plan -> {
          var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
          plan.step("pack", (in, done) -> new Wallet.Keep(0, false).to("shop"));
          var keep =
              plan.stepIf(
                  "keep",
                  (in, done) -> in.equals("keep"),
                  (in, done) -> new Wallet.Keep(100, false).to("ann"));
          if (declared) {
            paid.refundedBy(keep);
          }
          return plan.awaitSignal("fetched", Long.class, ofHours(1));
        });
  }

  /** Its input is the cents that its undo gives back, or none if it refuses. */
  private static final Saga<Long, Void> KEEPER =
      Saga.of(
          "keeper",
          Long.class,
          plan -> plan.step("keep", (cents, done) -> new Wallet.Keep(cents, cents == 0).to("ann")));

  /** Its input lists its children's inputs. */
  private static final Saga<String, Long> SHARED =
      Saga.of(
          "shared",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            paid.refundedBy(
                plan.children(
                    "keep",
                    KEEPER,
                    (in, done) -> new Scanner(in).tokens().map(Long::valueOf).toList(),
                    String::valueOf));
            return plan.awaitSignal("fetched", Long.class, ofHours(1));
          });

  /** Its refunding step is refused until {@link #OPEN} is set. */
  private static final Saga<String, Long> ROUNDS =
      Saga.of(
          "rounds",
          String.class,
          plan -> {
            var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
            paid.refundedBy(
                plan.step("keep", (in, done) -> new Wallet.Keep(100, !OPEN.get()).to("ann"))
                    .retryRefusals(Duration.ofSeconds(20), Duration.ofSeconds(20)));
            return plan.awaitSignal("fetched", Long.class, ofHours(1));
          });

  private static final Saga<String, Long> PARENT =
      Saga.of(
          "parent",
          String.class,
          plan -> {
            plan.deadline(ofHours(9)).child("pay", KEPT_PAYMENT, (in, done) -> in);
            return plan.awaitSignal("fetched", Long.class, ofHours(1));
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
          .saga(KEEPER)
          .saga(SHARED)
          .saga(ROUNDS)
          .saga(PARENT)
          .saga(KEPT_PAYMENT)
          .saga(NO_REFUND);
  private static final Delivery PAID = Delivery.signal(SALE, "s", "paid", 100L);
  private static final Delivery NAMED =
      Delivery.signal(SALE, "s", "paid", 100L, "e1", Instant.EPOCH);
  private static final Request CANCEL = Request.cancel("sale", "s");

  private final Cluster cluster =
      new Cluster(SHOP.saga(later(false)), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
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
    delivery = first.orElse(Delivery.call(new Wallet.Deposit(7), "ann", "e0", Instant.now()));
    core = r -> send(firstHasId ? r : WebhookRepeatsTest.asWithNoId(r));
    assertThat(pay()).isEqualTo(200);
    core = this::send;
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
    delivery = NAMED;
    begin("");
    assertThat(pay()).isEqualTo(200);

    send(CANCEL);

    assertListedOnce();
  }

  @Test
  void oneWithNoFallbackIsListedIfTheStepsAfterItsWaitRefuse() throws IOException {
    delivery = NAMED;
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
  void aCancelDoesNotOvertakeTheStepAfterAClientsSignal() throws IOException {
    beginApproved("");

    sendWithCancel(signal("paid"));

    assertThat(cents()).isEqualTo(100);
  }

  @Test
  void aRepeatWithNoIdFromTheLastReleaseIsListedSinceItMayBeASecondPayment() throws IOException {
    delivery = NAMED;
    beginApproved("");
    core = r -> send(WebhookRepeatsTest.asWithNoId(r));
    assertThat(pay()).isEqualTo(200);
    assertThat(stalled()).isEmpty();

    assertThat(pay()).isEqualTo(200);

    assertThat(stalled()).singleElement().asString().contains("signal paid", "no id");
  }

  @Test
  void aSignalThatMayBeIgnoredIsNeverListed() throws IOException {
    delivery = NAMED.orElse(Delivery.ignore());
    beginApproved("keep");

    assertThat(pay()).isEqualTo(200);
    assertThat(pay()).isEqualTo(200);

    assertThat(cents()).isZero();
    assertThat(stalled()).isEmpty();
  }

  @Test
  void itIsListedThoughAnUndoRefundsItIfNoStepIsDeclaredToDoSo() throws IOException {
    payLater("keep");

    send(Request.cancel("later", "s"));

    assertListedOnce("later", "s", 100);
  }

  @Test
  void aRunningSagaTakesUpTheDeclarationOfALaterBuild() throws IOException {
    payLater("keep");
    deploy(SHOP.saga(later(true)));

    send(Request.cancel("later", "s"));

    assertRefundedOnce();
  }

  @Test
  void itIsListedIfTheDeclaredStepWasSkipped() throws IOException {
    payLater("skip");
    deploy(SHOP.saga(later(true)));

    send(Request.cancel("later", "s"));

    assertListedOnce("later", "s", 0);
  }

  @Test
  void aBuildThatLacksThePlanListsIt() throws IOException {
    payLater("keep");
    deploy(SHOP);

    send(new Request.Cancel(new Address("later", "s"), "", true));

    assertThat(cents()).isEqualTo(100);
    assertThat(stalled()).singleElement().asString().contains("signal paid");
  }

  @Test
  void onlyAStepThatCanBeUndoneRefunds() {
    assertThatThrownBy(
            () ->
                Saga.of(
                    "bad",
                    String.class,
                    plan -> {
                      var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
                      return paid.refundedBy(paid);
                    }))
        .hasMessageContaining("with an undo");
    assertThatThrownBy(
            () ->
                Saga.of(
                    "bad",
                    String.class,
                    plan -> {
                      var paid = plan.awaitSignal("paid", Long.class, ofHours(1));
                      plan.pointOfNoReturn();
                      return paid.refundedBy(
                          plan.step("keep", (in, done) -> new Wallet.Keep(1, false).to("ann")));
                    }))
        .hasMessageContaining("before pointOfNoReturn");
  }

  @Test
  void aPaymentThatNoUndoRefundsIsListed() throws IOException {
    startAndPay("no-refund", NO_REFUND, "s");

    assertListedOnce("no-refund", "s", 0);
  }

  @ParameterizedTest
  @CsvSource({"'60 40', 100, 0", "'60 0', 60, 1", "'0', 0, 1", "'', 100, 0"})
  void itIsListedUnlessAllOfItsRefundingChildrenWereAppliedOrThereAreNone(
      String shares, long cents, int listed) throws IOException {
    delivery = Delivery.signal(SHARED, "s", "paid", 100L).orElse(refund);
    begin("");
    send(Request.start("shared", "s", Json.write(shares), 0));
    assertThat(pay()).isEqualTo(200);
    cluster.time().runFor(2000);

    send(Request.cancel("shared", "s"));

    assertThat(cents()).isEqualTo(cents);
    assertThat(stalled()).hasSize(listed);
  }

  @ParameterizedTest
  @CsvSource({"true, 30000", "false, 5000", "false, 60000"})
  void itIsRefundedOnceWhicheverRoundTheSagaEndsIn(boolean opens, long millis) throws IOException {
    OPEN.set(false);
    startAndPay("rounds", ROUNDS, "s");
    cluster.time().runFor(1000);
    OPEN.set(opens);
    cluster.time().runFor(millis);

    send(Request.cancel("rounds", "s"));

    assertRefundedOnce();
  }

  @Test
  void aChildRefundsItsOwnPaymentWhenItsParentIsUndone() throws IOException {
    startAndPay("parent", KEPT_PAYMENT, "s~parent.pay");
    assertThat(cents()).isZero();

    send(Request.cancel("parent", "s"));

    assertRefundedOnce();
  }

  private void payLater(String input) throws IOException {
    delivery = Delivery.signal(later(false), "s", "paid", 100L).orElse(refund);
    begin("");
    send(Request.start("later", "s", Json.write(input), 0));
    assertThat(pay()).isEqualTo(200);
    assertThat(cents()).isZero();
  }

  private void deploy(App build) {
    for (Node node : cluster.nodes()) {
      node.crash();
      node.install(build);
      node.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
    }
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
    App app =
        cluster
            .node(0)
            .app()
            .webhook("psp", (header, body, now) -> true, byte[].class, body -> delivery);
    webhooks.close();
    webhooks = new Webhooks(app, 0, () -> agreement.get(), Duration.ofMinutes(1));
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
