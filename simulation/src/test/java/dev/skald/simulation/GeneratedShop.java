package dev.skald.simulation;

import static java.util.concurrent.CompletableFuture.completedStage;
import static java.util.concurrent.CompletableFuture.failedStage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.EffectLedger.Order;
import dev.skald.simulation.load.Client;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionStage;
import tools.jackson.databind.JsonNode;

/**
 * One build of a shop whose payment step is a chain of actions, each of which is written in a way
 * that the build and the purchase choose at random.
 *
 * @param build chooses those ways, so a deploy that changes it rewrites every action
 * @param careless whether they may break the rules for repeats
 */
record GeneratedShop(long build, boolean careless, Random random) {
  private static final String CHARGE = "charge";
  private static final String REFUND = "refund";

  /** The effects of a purchase, each of which has an action. It is the same in every build. */
  private static final List<List<String>> CHAINS =
      List.of(
          List.of("register", CHARGE, "receipt"),
          List.of(CHARGE, "receipt"),
          List.of("register", "coupon", CHARGE, "receipt"),
          List.of(CHARGE));

  /** A purchase that is not kept is undone after its payment. */
  record Purchase(int chain, boolean firstCardDeclined, boolean kept) {}

  private enum Keys {
    NAMED,
    RENAMED,
    RANDOM,
    DATED
  }

  private enum OnFailure {
    STOP,
    SEND_AGAIN,
    GO_ON,
    OTHER_CARD
  }

  /** How an action is written. */
  private record Style(
      Keys keys,
      OnFailure onFailure,
      boolean skipsWhatIsDone,
      boolean variesBody,
      boolean chargesToo,
      boolean logsIn,
      boolean onePath) {}

  record Pay(String id, Purchase purchase) implements ExternalStep<GeneratedShop, String> {
    @Override
    public CompletionStage<String> run(GeneratedShop shop, Attempt attempt) {
      return new Link(id, purchase, 0, false).run(shop, attempt);
    }

    @Override
    public CompletionStage<?> undo(GeneratedShop shop, String result, Attempt attempt) {
      return purchase.chain % 2 == 0
          ? attempt.then(new Refund(id))
          : new Refund(id).run(shop, attempt);
    }
  }

  record Link(String id, Purchase purchase, int place, boolean secondCard)
      implements Action<GeneratedShop, String> {
    @Override
    public String callName() {
      return place + "-" + secondCard;
    }

    @Override
    public CompletionStage<String> run(GeneratedShop shop, Attempt attempt) {
      String effect = CHAINS.get(purchase.chain).get(place);
      CompletionStage<String> done =
          shop.send(attempt, id, effect, purchase.firstCardDeclined && !secondCard);
      if (effect.equals(CHARGE) && purchase.chain > 1 && !secondCard) {
        return done.handle((paid, failure) -> failure == null)
            .thenCompose(
                paid -> paid ? next(attempt) : attempt.then(new Link(id, purchase, place, true)));
      }
      return done.thenCompose(sent -> next(attempt));
    }

    private CompletionStage<String> next(Attempt attempt) {
      return place + 1 == CHAINS.get(purchase.chain).size()
          ? completedStage("paid")
          : attempt.then(new Link(id, purchase, place + 1, false));
    }
  }

  record Refund(String id) implements Action<GeneratedShop, String> {
    @Override
    public CompletionStage<String> run(GeneratedShop shop, Attempt attempt) {
      return shop.send(attempt, id, REFUND, false);
    }
  }

  private static final Saga<Purchase, String> BUY =
      Saga.of(
          "buy",
          Purchase.class,
          plan -> {
            plan.deadline(Duration.ofMinutes(20));
            var paid = plan.step("pay", (purchase, done) -> new Pay(done.id(), purchase));
            plan.require("kept", (purchase, done) -> purchase.kept, "it was sent back");
            return paid;
          });

  App app() {
    return App.named("shop")
        .service(Service.of("shop", GeneratedShop.class, this).withKeyLifetime(Duration.ofHours(3)))
        .saga(BUY);
  }

  static Purchase purchase(int number) {
    return new Purchase(number % CHAINS.size(), number % 5 == 0, number % 3 != 0);
  }

  static Request start(int number) {
    return Request.start("buy", "p" + number, Json.write(purchase(number)), 0);
  }

  private Style styleOf(String id, String effect) {
    // A careful author keeps an action's request as it is from build to build.
    Random dice = new Random((careless ? build : 0) * 31 + (id + effect).hashCode());
    dice.nextInt(); // The first draws of neighbouring seeds are alike.
    boolean logsIn = dice.nextInt(3) == 0;
    boolean onePath = dice.nextBoolean();
    if (!careless) {
      OnFailure onFailure = dice.nextBoolean() ? OnFailure.STOP : OnFailure.SEND_AGAIN;
      return new Style(Keys.NAMED, onFailure, false, false, false, logsIn, onePath);
    }
    return new Style(
        dice.nextBoolean() ? Keys.NAMED : Keys.values()[dice.nextInt(Keys.values().length)],
        OnFailure.values()[dice.nextInt(OnFailure.values().length)],
        dice.nextInt(3) == 0,
        dice.nextInt(8) == 0,
        dice.nextInt(8) == 0,
        logsIn,
        onePath);
  }

  private CompletionStage<String> send(
      Attempt attempt, String id, String effect, boolean declined) {
    Style style = styleOf(id, effect);
    String note = style.variesBody ? "attempt " + attempt.number() : "";
    CompletionStage<String> sent =
        sendUnlessDone(
            attempt, style, new Order(id, effect, declined && effect.equals(CHARGE), note));
    return style.chargesToo
        ? sent.thenCompose(done -> post(attempt, style, new Order(id, CHARGE, false, ""), "-too"))
        : sent;
  }

  private CompletionStage<String> sendUnlessDone(Attempt attempt, Style style, Order order) {
    if (!style.skipsWhatIsDone) {
      return sendOrFallBack(attempt, style, order);
    }
    return attempt
        .fetch(Http.get(EffectLedger.ADDRESS.resolve(order.purchase() + "/" + order.effect())))
        .thenCompose(
            found ->
                switch (found.status()) {
                  case 200 -> completedStage("");
                  case 404 -> sendOrFallBack(attempt, style, order);
                  default -> failedStage(found.retryLater());
                });
  }

  private CompletionStage<String> sendOrFallBack(Attempt attempt, Style style, Order order) {
    CompletionStage<String> first = post(attempt, style, order, "");
    Order other = new Order(order.purchase(), order.effect(), false, "other card");
    return switch (style.onFailure) {
      case STOP -> first;
      case SEND_AGAIN -> first.exceptionallyCompose(failure -> post(attempt, style, order, ""));
      case GO_ON -> order.effect().equals(REFUND) ? first.exceptionally(failure -> "") : first;
      case OTHER_CARD ->
          first.exceptionallyCompose(failure -> post(attempt, style, other, "-other"));
    };
  }

  private CompletionStage<String> post(Attempt attempt, Style style, Order order, String variant) {
    String name =
        switch (style.keys) {
          case NAMED -> order.effect();
          case RENAMED -> order.effect() + "-v2";
          case RANDOM -> "" + random.nextLong();
          case DATED -> order.effect() + "-day" + attempt.number() / 3;
        };
    Http.Request request =
        Http.post(EffectLedger.ADDRESS.resolve(style.onePath ? "graphql" : order.effect()), order)
            .header("Idempotency-Key", attempt.idempotencyKey() + "-" + name + variant);
    Attempt.Reader<String> reader =
        answer ->
            switch (answer.status()) {
              case 200 -> "";
              case 402 -> throw Refusal.keyChecked("declined");
              default -> throw answer.retryLater();
            };
    CompletionStage<String> answered =
        style.logsIn
            ? attempt.http(
                attempt.fetch(Http.get(EffectLedger.ADDRESS)).thenApply(token -> request), reader)
            : attempt.http(request, reader);
    // Only these could be left by a decline, and they need no undo.
    boolean movesMoney = order.effect().equals(CHARGE) || order.effect().equals(REFUND);
    return movesMoney ? answered : attempt.harmless(answered);
  }

  /**
   * Checks a purchase against the ledger: nothing was applied twice, and it has ended with all that
   * it should have, or else is listed as stalled. Says whether it has ended.
   */
  static boolean audit(Client client, EffectLedger ledger, int number) {
    String id = "p" + number;
    JsonNode saga = client.askOk(Request.inspect("buy", id));
    List<String> effects = CHAINS.get(purchase(number).chain);
    assertThat(ledger.reusedKeys).isEmpty();
    assertThat(effects).as("%s", saga).allMatch(effect -> ledger.count(id, effect) < 2);
    int refunds = ledger.count(id, REFUND);
    assertThat(refunds).as("%s", saga).isLessThanOrEqualTo(ledger.count(id, CHARGE));
    switch (saga.path("status").asString()) {
      case "completed" -> {
        assertThat(effects).as("%s", saga).allMatch(effect -> ledger.count(id, effect) == 1);
        assertThat(refunds).as("%s", saga).isZero();
      }
      case "compensated" -> assertThat(refunds).as("%s", saga).isEqualTo(ledger.count(id, CHARGE));
      default -> {
        assertThat(saga.path("stalled").asString("")).as("%s", saga).isNotEmpty();
        return false;
      }
    }
    return true;
  }
}
