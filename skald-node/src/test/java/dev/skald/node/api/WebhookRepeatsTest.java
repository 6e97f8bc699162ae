package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Fallback;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.node.webhook.Webhooks;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One event has one outcome in a simulated cluster, whatever is deployed between its repeats. */
class WebhookRepeatsTest extends ApiFixture {
  record Till(long cents) {
    record Add(long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(till.cents + cents);
      }
    }

    @Exposed
    record Tip(long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(till.cents + cents);
      }
    }

    record Settle(String bill) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.signal(BILL, bill, "paid", new Receipt(Instant.EPOCH, null));
        return till;
      }
    }

    record Tagged(String payment, Collection<String> tags, Map<String, Object> details)
        implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        BigDecimal fee = (BigDecimal) details.getOrDefault("fee", BigDecimal.ZERO);
        return new Till(till.cents + tags.size() - fee.longValue());
      }
    }

    record Credit(long cents) implements Command<Till, Long> {
      @Override
      public Reply<Till, Long> apply(Till till, Turn<Till> turn) throws Refusal {
        if (till.cents + cents < 0) {
          throw new Refusal("too little");
        }
        return turn.reply(new Till(till.cents + cents), cents);
      }
    }
  }

  record Receipt(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC") Instant at,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable String card) {}

  private static final Saga<Long, Receipt> BILL =
      Saga.of(
          "bill", Long.class, plan -> plan.awaitSignal("paid", Receipt.class, Duration.ofDays(9)));

  private static final long DAY = Duration.ofDays(1).toMillis();

  private final Cluster cluster =
      new Cluster(shop(0), new Layout(3, 1, 3, Settings.DEFAULT), 1, null);

  private UnaryOperator<App> formerRoutes = app -> app;
  private volatile Delivery delivery;
  private long code;
  private Instant created = Instant.ofEpochMilli(System.currentTimeMillis());

  private static Saga<Long, Long> sale(long leeway) {
    return Saga.of(
        "sale",
        Long.class,
        plan -> {
          var paid = plan.awaitSignal("paid", Long.class, Duration.ofDays(9));
          paid.matching((price, amount) -> amount >= price - leeway);
          plan.awaitSignal("fetched", Long.class, Duration.ofDays(9)).exposed();
          return paid;
        });
  }

  private static App shop(long leeway) {
    return App.named("shop").object("till", new Till(0)).saga(sale(leeway)).saga(BILL);
  }

  @BeforeEach
  void connect() {
    core = this::send;
    agreement = () -> cluster.node(0).host().clusterMap().agreement();
  }

  @Test
  void aSagaThatHasLostItsVerdictTakesNoEventThatItsFallbackHas() throws IOException {
    begin("psp");
    send(Request.start("bill", "b", Json.write(1), 0));
    Delivery paid =
        Delivery.signal(BILL, "b", "paid", new Receipt(Instant.EPOCH, null)).orElse(add("t1", 5));
    core =
        r -> r instanceof Request.Signal ? Response.problem(ResultCode.CONFLICT, "late") : send(r);
    assertThat(post("psp", paid)).isEqualTo(200);
    core = this::send;

    assertThat(post("psp", paid)).isEqualTo(200);

    assertThat(cents("t1")).isEqualTo(5);
    assertThat(Json.tree(send(Request.inspect("bill", "b")).body()).path("status").asString())
        .isEqualTo("running");
  }

  @Test
  void norOneThatItHadTakenAndThenSentToItsFallback() throws IOException {
    begin("psp");
    send(Request.start("sale", "s", Json.write(5), 0));
    Delivery paid = Delivery.signal(sale(0), "s", "paid", 5L).orElse(add("t1", 5));
    assertThat(post("psp", paid)).isEqualTo(200);
    cluster.time().runFor(1000);
    send(Request.cancel("sale", "s"));
    cluster.time().runFor(1000);
    assertThat(cents("t1")).isEqualTo(5);
    // A shard that had lost all that would take the signal.
    core = r -> r instanceof Request.Signal ? Response.ok(new byte[0]) : send(r);
    seen.clear();

    assertThat(post("psp", paid)).isEqualTo(200);

    assertThat(seen).noneMatch(Request.Signal.class::isInstance);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void anEventWithNoIdIsTurnedDownUntilABuildGivesItOne() throws IOException {
    begin("psp");
    Receipt receipt = new Receipt(Instant.EPOCH, null);
    send(Request.start("bill", "a", Json.write(1), 0));
    send(Request.start("bill", "b", Json.write(1), 0));
    Delivery unnamed = Delivery.signal(BILL, "a", "paid", receipt);

    assertThat(post("psp", unnamed)).isEqualTo(500);
    assertThat(post("psp", unnamed.orElse(Delivery.ignore()))).isEqualTo(500);
    assertThat(seen).noneMatch(Request.Signal.class::isInstance);

    assertThat(post("psp", Delivery.signal(BILL, "a", "paid", receipt, "e1", created)))
        .isEqualTo(200);
    code++;
    serve(shop(0), "psp");
    assertThat(post("psp", Delivery.signal(BILL, "b", "paid", receipt, "e1", created)))
        .isEqualTo(200);
    assertThat(List.of("a", "b"))
        .map(id -> Json.tree(send(Request.inspect("bill", id)).body()).path("status").asString())
        .containsExactly("completed", "running");
  }

  @Test
  void aRenamedHandlerOrRouteAppliesNoRepeat() throws IOException {
    begin("psp");
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);

    deploy(shop(0).object("purse", new Purse(0)), "provider");

    assertThat(post("provider", add("t1", 5))).as("undeclared").isEqualTo(409);
    formerRoutes = app -> app.renamedWebhook("psp", "provider");
    serve(shop(0).object("purse", new Purse(0)), "provider");
    assertThat(post("provider", add("t1", 5))).isEqualTo(200);
    assertThat(post("provider", credit("t1", 5))).isEqualTo(200);
    formerRoutes = app -> app;
    serve(shop(0).object("purse", new Purse(0)), "psp");
    assertThat(post("psp", credit("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void aNodeThatLacksANewWebhookSwallowsNoEventWithOneOfItsIds() throws IOException {
    begin();
    App later = shop(0).object("purse", new Purse(0));
    serve(later, "psp", "bank");
    assertThat(post("bank", add("t1", 5))).isEqualTo(200);

    serve(shop(0), "psp");
    assertThat(post("psp", add("t2", 5))).isEqualTo(409);

    serve(later, "psp", "bank");
    assertThat(post("psp", add("t2", 5))).isEqualTo(200);
    assertThat(cents("t2")).isEqualTo(5);
  }

  @Test
  void aRetiredWebhookSwallowsNoEventThatIsJustLikeItsOwn() throws IOException {
    begin("bank", "psp");
    assertThat(post("bank", add("t1", 5))).isEqualTo(200);
    serve(shop(0), "psp");
    assertThat(post("psp", add("t1", 5))).isEqualTo(409);

    formerRoutes = app -> app.retiredWebhook("bank");
    serve(shop(0), "psp");

    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(10);
  }

  @Test
  void anEventThatNobodyHasTakenIsDeliveredUnderNewNames() throws IOException {
    begin("psp");
    core =
        r -> r instanceof Request.Invoke ? Response.problem(ResultCode.UNKNOWN, "lost") : send(r);
    assertThat(post("psp", add("t1", 5))).isEqualTo(503);
    core = this::send;

    serve(shop(0).object("purse", new Purse(0)), "provider");
    assertThat(post("provider", credit("t1", 5))).isEqualTo(200);

    serve(shop(0), "psp");
    assertThat(post("psp", add("t1", 5))).isEqualTo(409);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void anIdThatTwoFormerWebhooksHaveHadIsRefused() throws IOException {
    begin("bank", "psp");
    assertThat(post("bank", credit("t1", -1))).isEqualTo(422);
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);

    serve(shop(0), "provider");

    assertThat(post("provider", add("t1", 5))).isEqualTo(409);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void anUntakenCopyHidesNoDeliveryUnderAFormerName() throws IOException {
    begin("psp", "provider");
    postAndLose("provider", add("t1", 5));
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);

    serve(shop(0), "provider");
    assertThat(post("provider", add("t1", 5))).as("undeclared").isEqualTo(409);
    formerRoutes = app -> app.renamedWebhook("psp", "provider");
    serve(shop(0), "provider");
    assertThat(post("provider", add("t1", 5))).isEqualTo(200);

    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void aRepeatIsToldThoughAnUndeclaredWebhookHasDeliveredItsIdToo() throws IOException {
    begin("bank", "psp");
    assertThat(post("bank", add("t1", 5))).isEqualTo(200);
    assertThat(post("psp", add("t1", 7))).isEqualTo(200);

    serve(shop(0), "psp");
    assertThat(post("psp", add("t1", 7))).isEqualTo(200);
    formerRoutes = app -> app.renamedWebhook("psp", "provider");
    serve(shop(0), "provider");
    assertThat(post("provider", add("t1", 7))).isEqualTo(200);

    assertThat(cents("t1")).isEqualTo(12);
  }

  @Test
  void anEventThatNeitherFormerNameDeliveredIsDeliveredOnce() throws IOException {
    begin("psp", "cards");
    Request first = postAndLose("psp", add("t1", 5));
    Request second = postAndLose("cards", add("t1", 5));

    formerRoutes = app -> app.renamedWebhook("psp", "provider").renamedWebhook("cards", "provider");
    serve(shop(0), "provider");

    assertThat(post("provider", add("t1", 5))).isEqualTo(200);
    send(first);
    send(second);
    assertThat(post("provider", add("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void anEventFromBeforeTheLedgerIsNeitherAppliedNorAcknowledged() throws IOException {
    begin("psp");
    beginLedgerAt(created);
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));

    assertThat(post("psp", add("t1", 1).orElse(Delivery.ignore()))).isEqualTo(409);
    assertThat(post("psp", paid(100).orElse(add("t1", 1)))).isEqualTo(409);
    assertThat(post("psp", Delivery.signal(sale(0), "s1", "paid", 100L, "e2", created)))
        .isEqualTo(409);

    assertThat(step()).isEqualTo("paid");
    assertThat(cents("t1")).isZero();
    assertThat(post("psp", Delivery.call(new Till.Add(1), "t1", "e3", created.plusMillis(1))))
        .isEqualTo(200);
  }

  @Test
  void itIsDeliveredOnceItsRouteIsDeclaredToHaveBeenDrainedEarlier() throws IOException {
    begin("psp");
    beginLedgerAt(created.plusSeconds(60));
    assertThat(post("psp", add("t1", 5))).isEqualTo(409);

    formerRoutes = app -> app.drainedWebhook("psp", created.minusMillis(1));
    serve(shop(0), "psp", "bank");

    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(post("bank", add("t1", 5))).isEqualTo(409);
    assertThat(post("psp", Delivery.call(new Till.Add(1), "t1", "e0", created.minusMillis(1))))
        .isEqualTo(409);
    assertThat(cents("t1")).isEqualTo(5);
  }

  /** The first call stands for 0.4.0's delivery, which left no round. */
  @Test
  void anEventThatWasDatedPastTheUpgradeIsNotAppliedAgain() throws IOException {
    begin("psp");
    assertThat(post("psp", Delivery.call(new Till.Add(5), "t1", "unrecorded", created)))
        .isEqualTo(200);
    agree(new KeptKeys(DAY, 0).endedAt(created.toEpochMilli() - DAY / 20));

    assertThat(post("psp", add("t1", 5))).isEqualTo(409);
    assertThat(cents("t1")).isEqualTo(5);
    assertThat(post("psp", Delivery.call(new Till.Add(1), "t1", "e3", created.plusMillis(1))))
        .isEqualTo(200);
  }

  @Test
  void theLedgerAnswersForAnOldEventThatItHasDelivered() throws IOException {
    begin("psp");
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    beginLedgerAt(created.plusSeconds(60));

    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void aSignalWithAnIdGoesToOneSagaWhateverIsDeployed() throws IOException {
    begin("psp");
    send(Request.start("sale", "s0", "100".getBytes(UTF_8), 0));
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    assertThat(post("psp", Delivery.signal(sale(0), "s0", "paid", 100L, "e1", created)))
        .isEqualTo(200);

    code++;
    serve(shop(0), "psp");

    assertThat(post("psp", Delivery.signal(sale(0), "s1", "paid", 101L, "e1", created)))
        .isEqualTo(200);
    assertThat(step()).isEqualTo("paid");
  }

  @Test
  void aRepeatThatComesAfterItsSagaHasExpiredNeverGets410() throws IOException {
    begin("psp");
    Receipt receipt = new Receipt(Instant.EPOCH, null);
    Delivery named = Delivery.signal(BILL, "b", "paid", receipt, "e1", created);
    send(Request.start("bill", "b", Json.write(1), 0));
    assertThat(post("psp", named)).isEqualTo(200);

    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);

    assertThat(send(Request.inspect("bill", "b")).status()).isEqualTo(410);
    assertThat(post("psp", named)).isEqualTo(200);
    assertThat(post("psp", Delivery.signal(BILL, "b", "paid", receipt, "e2", created)))
        .isEqualTo(409);
    Delivery repeat = Delivery.call(new Till.Add(5), "t1", "e1", created);
    // One build can't mean two things by an id, but the next may add a fallback.
    assertThat(post("psp", named.orElse(repeat))).isEqualTo(409);
    code++;
    serve(shop(0), "psp");
    assertThat(post("psp", named.orElse(repeat))).isEqualTo(200);
    assertThat(cents("t1")).isZero();
  }

  @Test
  void aPaymentThatComesAfterItsSagaHasExpiredGoesToItsFallbackOnce() throws IOException {
    begin("psp");
    Receipt receipt = new Receipt(Instant.EPOCH, null);
    send(Request.start("bill", "b", Json.write(1), 0));
    cluster.time().skip(10 * DAY);
    cluster.time().runFor(60_000);
    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);
    assertThat(send(Request.inspect("bill", "b")).status()).isEqualTo(410);

    Delivery credit = Delivery.call(new Till.Add(5), "t1", "e1", created);
    Delivery late = Delivery.signal(BILL, "b", "paid", receipt).orElse(credit);
    assertThat(post("psp", late)).isEqualTo(200);
    assertThat(post("psp", late)).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
    Delivery unwanted = Delivery.signal(BILL, "b", "paid", receipt, "e2", created);
    assertThat(post("psp", unwanted.orElse(Delivery.ignore()))).isEqualTo(200);
  }

  @Test
  void soDoesASecondPaymentForASagaThatTheFirstEnded() throws IOException {
    begin("psp");
    Delivery paid = Delivery.signal(BILL, "b", "paid", new Receipt(Instant.EPOCH, null));
    send(Request.start("bill", "b", Json.write(1), 0));
    assertThat(post("psp", paid.orElse(Delivery.call(new Till.Add(5), "t1", "e1", created))))
        .isEqualTo(200);
    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);

    assertThat(post("psp", paid.orElse(Delivery.call(new Till.Add(7), "t1", "e2", created))))
        .isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(7);
  }

  @Test
  void butNotIfTheSagaMayHaveHadItOutsideTheLedger() throws IOException {
    begin("psp");
    Delivery unnamed = Delivery.signal(BILL, "b", "paid", new Receipt(Instant.EPOCH, null));
    send(Request.start("bill", "b", Json.write(1), 0));
    core = request -> send(asWithNoId(request));
    assertThat(post("psp", unnamed.orElse(Delivery.call(new Till.Add(5), "t1", "e0", created))))
        .isEqualTo(200);
    core = this::send;
    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);

    Delivery credit = Delivery.call(new Till.Add(5), "t1", "e1", created);
    assertThat(post("psp", unnamed.orElse(credit))).isEqualTo(409);
    assertThat(cents("t1")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfAClientGaveItThatSignalUnderTheLastRelease(boolean endedThen) throws IOException {
    restartOn(Format.oldestWritten());
    begin("psp");
    Receipt receipt = new Receipt(Instant.EPOCH, null);
    send(Request.start("bill", "b", Json.write(1), 0));
    if (!endedThen) {
      restartOn(Format.newest());
    }
    assertThat(
            send(new Request.Signal(new Address("bill", "b"), "paid", Json.write(receipt), ""))
                .status())
        .isEqualTo(200);
    restartOn(Format.newest());
    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);

    assertThat(post("psp", Delivery.signal(BILL, "b", "paid", receipt).orElse(add("t1", 5))))
        .isEqualTo(409);
    assertThat(cents("t1")).isZero();
  }

  /** As release 0.6.0 sent an event that had none. */
  static Request asWithNoId(Request request) {
    return request instanceof Request.Signal signal
        ? signal.with(null, Fallback.OPERATOR)
        : request;
  }

  private void restartOn(int format) {
    cluster.nodes().forEach(node -> node.knowFormat(format));
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(15_000);
  }

  @Test
  void norIfAHandlerGaveItThatSignal() throws IOException {
    begin("psp");
    deploy(
        shop(0).webhook("bank", (header, body, now) -> true, byte[].class, body -> delivery),
        "psp");
    send(Request.start("bill", "b", Json.write(1), 0));
    assertThat(post("bank", Delivery.call(new Till.Settle("b"), "t1", "e0", created)))
        .isEqualTo(200);
    cluster.time().runFor(1000);
    cluster.time().skip(3 * DAY);
    cluster.time().runFor(60_000);

    Delivery paid = Delivery.signal(BILL, "b", "paid", new Receipt(Instant.EPOCH, null));
    assertThat(post("psp", paid.orElse(add("t1", 5)))).isEqualTo(409);
    assertThat(cents("t1")).isZero();
  }

  @Test
  void twoWebhooksHaveIdsOfTheirOwn() throws IOException {
    begin("psp", "bank");
    for (String route : new String[] {"psp", "bank", "psp", "bank"}) {
      assertThat(post(route, add("t1", 5))).isEqualTo(200);
    }
    assertThat(cents("t1")).isEqualTo(10);
  }

  @Test
  void aBuildThatSendsItElsewhereAppliesNoRepeat() throws IOException {
    begin("psp");
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(post("psp", add("t1", 6))).as("one build, and another message").isEqualTo(409);

    code++; // The manifest stays the same.
    serve(shop(0), "psp");

    assertThat(post("psp", add("t2", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
    assertThat(cents("t2")).isZero();
  }

  @Test
  void aDelayedCopyHasNoEffectOnceTheEventHasGoneElsewhere() throws IOException {
    begin("psp");
    core =
        r -> r instanceof Request.Invoke ? Response.problem(ResultCode.UNKNOWN, "late") : send(r);
    assertThat(post("psp", add("t1", 5))).isEqualTo(503);
    Request delayed = seen.getLast();
    core = this::send;

    assertThat(post("psp", add("t2", 5))).isEqualTo(200);

    assertThat(send(delayed).code()).isEqualTo(ResultCode.OUT_OF_ORDER);
    assertThat(cents("t1")).isZero();
    assertThat(cents("t2")).isEqualTo(5);
  }

  @Test
  void anEventIsDeliveredThoughAnotherBuildDiedAfterWithdrawingIt() throws IOException {
    begin("psp");
    Response lost = Response.problem(ResultCode.UNKNOWN, "lost");
    core =
        r ->
            r instanceof Request.Invoke
                    || (r instanceof Request.OpenEvent open && open.settledBelow() > 0)
                ? lost
                : send(r);
    assertThat(post("psp", add("t1", 5).orElse(add("t3", 5)))).isEqualTo(503);
    assertThat(post("psp", add("t2", 5))).isEqualTo(503);
    core = this::send;

    assertThat(post("psp", add("t1", 5).orElse(add("t3", 5)))).isEqualTo(200);

    assertThat(cents("t1")).isEqualTo(5);
    assertThat(cents("t2") + cents("t3")).isZero();
  }

  @Test
  void aPassedOverSignalIsNotJudgedAnewByALaterBuild() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "102".getBytes(UTF_8), 0));
    Delivery payment = paid(100).orElse(add("t1", 100));
    Request fromClient = Request.signal("sale", "s1", "paid", "101".getBytes(UTF_8));
    assertThat(post("psp", payment)).isEqualTo(200);
    assertThat(send(fromClient).status()).isEqualTo(409);

    deploy(shop(5), "psp");

    assertThat(post("psp", payment)).isEqualTo(200);
    assertThat(send(fromClient).status()).isEqualTo(409);
    assertThat(step()).isEqualTo("paid");
    assertThat(cents("t1")).isEqualTo(100);
  }

  @Test
  void aTakenSignalHasNoFallbackThoughItsValueChanges() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    assertThat(post("psp", paid(100).orElse(add("t1", 100)))).isEqualTo(200);

    deploy(shop(0).object("purse", new Purse(0)), "psp");

    assertThat(post("psp", paid(101).orElse(add("t1", 100)))).isEqualTo(200);
    assertThat(cents("t1")).isZero();
  }

  @Test
  void aRefusalIsFinalAndItsFallbackMayGoToTheSameHandler() throws IOException {
    begin("psp");
    for (int copy = 0; copy < 2; copy++) {
      assertThat(post("psp", credit("t1", -5).orElse(credit("t1", 7)))).isEqualTo(200);
      assertThat(cents("t1")).isEqualTo(7);
    }
  }

  @Test
  void aVerdictOnASignalIsNotThatOfACallToTheSameKey() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    assertThat(post("psp", paid(1).orElse(add(null, 1)))).isEqualTo(500);

    serve(shop(0).object("purse", new Purse(0)), "psp");

    assertThat(post("psp", add("s1", 1))).isEqualTo(200);
    assertThat(cents("s1")).isOne();
  }

  record AddEuros(long cents) {}

  @Test
  void aMessageIsMigratedIfItsLeaderHasALaterBuild() throws IOException {
    begin("psp");
    App later =
        shop(0).migration(Till.Add.class, AddEuros.class, old -> new Till.Add(100 * old.cents));
    serve(later, "psp");
    assertThat(post("psp", add("t1", 500))).as("at an earlier leader").isEqualTo(500);

    deploy(later, "psp");
    serve(shop(0), "psp");

    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(500);
  }

  @Test
  void aMessageThatLacksARequiredFieldIsRefusedIfItIsNeeded() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    Delivery lacking =
        Delivery.call(new Till.Tagged(null, List.of("gift"), Map.of()), "t1", "e1", created);

    assertThat(post("psp", lacking)).isEqualTo(400);
    assertThat(post("psp", paid(1).orElse(lacking))).isEqualTo(500);
    assertThat(post("psp", paid(100).orElse(lacking))).isEqualTo(200);
    assertThat(cents("t1")).isZero();
  }

  @Test
  void aMessageArrivesAsAClientsJsonWould() throws IOException {
    begin("psp");
    Map<String, Object> details = new HashMap<>(Map.of("at", created));
    var priced = new Till.Tagged("p2", List.of(), Map.of("fee", 2.5));
    var message = new Till.Tagged("p1", details.keySet(), details);

    assertThat(post("psp", Delivery.call(message, "t1", "e1", created))).isEqualTo(200);
    assertThat(post("psp", Delivery.call(message, "t1", "e1", created))).isEqualTo(200);
    assertThat(cents("t1")).isOne();
    assertThat(post("psp", Delivery.call(priced, "t2", "e2", created))).isEqualTo(200);
    assertThat(cents("t2")).isEqualTo(-2);
  }

  @Test
  void anEventIsAppliedOnceHoweverOldItIs() throws IOException {
    begin("psp");
    created = created.minus(Duration.ofDays(3));
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(post("psp", add("t1", 5))).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(5);
  }

  @Test
  void aFallbackThatCannotBeSentMattersOnlyIfItIsNeeded() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));

    assertThat(post("psp", paid(1).orElse(add(null, 1)))).isEqualTo(500);
    assertThat(post("psp", paid(100).orElse(add(null, 100)))).isEqualTo(200);

    assertThat(step()).isEqualTo("fetched");
  }

  @Test
  void butItStillNamesTheEvent() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    assertThat(post("psp", paid(100).orElse(add(null, 100)))).isEqualTo(200);

    serve(shop(0).object("purse", new Purse(0)), "psp");

    assertThat(post("psp", paid(101).orElse(add("t1", 100)))).isEqualTo(200);
    assertThat(cents("t1")).isZero();
  }

  @Test
  void aClientsKeyThatLooksLikeOneOfFormat4HidesNoEvent() throws IOException {
    begin("psp");
    beginLedgerAt(created.minusMillis(1));
    byte[] body = "{\"cents\":1}".getBytes(UTF_8);
    Request own = Request.invoke("till", "t1", "tip", body, "webhook:psp:tip:e1");
    assertThat(send(own).status()).isEqualTo(200);

    assertThat(post("psp", add("t1", 5))).isEqualTo(200);

    assertThat(send(own).status()).isEqualTo(200);
    assertThat(cents("t1")).isEqualTo(6);
  }

  @Test
  void aSignalThatFormat4RoundedIsStillRecognised() throws IOException {
    begin("psp");
    Receipt receipt = new Receipt(Instant.parse("2030-01-01T10:00:30Z"), "4242");
    send(Request.start("bill", "b", Json.write(1), 0));
    assertThat(send(roundedReceipt()).code().succeeded()).isTrue();

    Delivery other = Delivery.call(new Till.Add(7), "t1", "e2", created);
    Receipt later = new Receipt(receipt.at.plusSeconds(60), "4242");
    assertThat(post("psp", Delivery.signal(BILL, "b", "paid", later).orElse(other))).isEqualTo(200);
    assertThat(post("psp", Delivery.signal(BILL, "b", "paid", receipt).orElse(add("t1", 5))))
        .isEqualTo(200);

    assertThat(cents("t1")).isEqualTo(7);
  }

  @Test
  void nothingIsTakenOutsideTheLedger() throws IOException {
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    Address sale = new Address("sale", "s1");

    assertThat(send(new Request.Signal(sale, "paid", Json.write(100), "webhook:psp")).status())
        .isEqualTo(429);
    assertThat(send(keyed("t1", "add", 5, "e1")).status()).isEqualTo(429);

    assertThat(step()).isEqualTo("paid");
    assertThat(cents("t1")).isZero();
  }

  @Test
  void clientsCannotSendWhatOnlyAWebhookShould() throws IOException {
    namedTokens =
        "[any] signal:sale/* any-0123456789abcdef\n[own] signal:sale/paid own-0123456789abcdef\n";
    begin("psp");
    send(Request.start("sale", "s1", "100".getBytes(UTF_8), 0));
    String signal = "POST /v1/sagas/sale/s1/signals/";

    assertThat(ask(signal + "paid", CLIENT, "100").status()).isEqualTo(403);
    assertThat(ask(signal + "paid", "any-0123456789abcdef", "100").status()).isEqualTo(403);
    assertThat(ask("POST /v1/objects/till/t1/add", CLIENT, "{\"cents\":1}").status())
        .isEqualTo(404);
    assertThat(step()).isEqualTo("paid");

    assertThat(ask(signal + "paid", "own-0123456789abcdef", "100").status()).isEqualTo(200);
    assertThat(ask(signal + "fetched", CLIENT, "1").status()).isEqualTo(200);
  }

  /** As format 4 sent it. */
  private static Request keyed(String till, String handler, long cents, String event) {
    byte[] body = ("{\"cents\":" + cents + "}").getBytes(UTF_8);
    String key = "webhook:psp:" + handler + ":" + event;
    return new Request.Invoke(new Address("till", till), handler, body, key, "", "", "webhook:psp");
  }

  private static Request roundedReceipt() {
    byte[] body = "{\"at\":\"2030-01-01 10:00\"}".getBytes(UTF_8);
    return new Request.Signal(new Address("bill", "b"), "paid", body, "", false);
  }

  private void begin(String... routes) throws IOException {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    serve(shop(0), routes);
  }

  private void beginLedgerAt(Instant time) {
    agree(new KeptKeys(DAY, 0, time.toEpochMilli()));
  }

  private void deploy(App build, String... routes) throws IOException {
    for (Node node : cluster.nodes()) {
      node.crash();
      node.install(build);
      node.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
    }
    cluster.time().runFor(5000);
    serve(build, routes);
  }

  private void serve(App build, String... routes) throws IOException {
    for (String route : routes) {
      build = build.webhook(route, (header, body, now) -> true, byte[].class, body -> delivery);
    }
    webhooks.close();
    webhooks =
        new Webhooks(formerRoutes.apply(build), code, () -> agreement.get(), Duration.ofMinutes(1));
    start(Limits.of(100, 2 << 20), null);
  }

  private int post(String route, Delivery meaning) throws IOException {
    delivery = meaning;
    return ask("POST /v1/webhooks/" + route, "", "{}").status();
  }

  /** Gives the call that never reached its object. */
  private Request postAndLose(String route, Delivery meaning) throws IOException {
    core =
        r -> r instanceof Request.Invoke ? Response.problem(ResultCode.UNKNOWN, "lost") : send(r);
    assertThat(post(route, meaning)).isEqualTo(503);
    core = this::send;
    return seen.getLast();
  }

  private Delivery add(String till, long cents) {
    return Delivery.call(new Till.Add(cents), till, "e1", created);
  }

  private Delivery credit(String till, long cents) {
    return Delivery.call(new Till.Credit(cents), till, "e1", created);
  }

  private static Delivery paid(long cents) {
    return Delivery.signal(sale(0), "s1", "paid", cents);
  }

  private long cents(String till) {
    return Json.tree(send(Request.read("till", till)).body()).at("/state/cents").asLong();
  }

  private String step() {
    return Json.tree(send(Request.inspect("sale", "s1")).body()).path("step").asString();
  }

  private synchronized Response send(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
