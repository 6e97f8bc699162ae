package dev.skald.testkit;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Keyed;
import dev.skald.api.ObjectType;
import dev.skald.api.Outcome;
import dev.skald.api.Query;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.Unknown;
import dev.skald.api.View;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Successive builds of one shop, each with classes of its own, as separate jars would have. */
@SuppressWarnings("SameNameButDifferent") // Builds of one application share their names.
final class Releases {
  private static final Duration DAYS = Duration.ofDays(3);

  private Releases() {}

  /** The first build. Its amounts are in euros. */
  static final class V1 {
    record Order(String card, long amount) {}

    record Visit(long count, Unknown rest) {
      Visit next() {
        return new Visit(count + 1, rest);
      }
    }

    record Receipt(long amount) {}

    static final Keyed<Visit> VISITS = new Keyed<>("visits", Visit.class);

    static final Saga<Order, Void> BUY =
        Saga.of(
            "buy",
            Order.class,
            plan ->
                plan.deadline(DAYS)
                    .step(
                        "spend",
                        (order, done) ->
                            new Card.Spend(order.amount, Unknown.NONE).to(order.card)));

    static final Saga<Order, Receipt> HELD =
        Saga.of(
            "held",
            Order.class,
            plan -> {
              var paid = plan.step("pay", (order, done) -> new Till.Pay(order.amount));
              plan.awaitSignal("go", Boolean.class, DAYS);
              plan.step(
                  "spend",
                  (order, done) ->
                      new Card.Spend(order.amount + done.get(paid).amount, Unknown.NONE)
                          .to(order.card));
              return paid;
            });

    record Card(long spent) {
      record Spend(long amount, Unknown rest) implements Step<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          return new Card(card.spent + amount);
        }

        @Override
        public Card undo(Card card, Turn<Card> turn) {
          return new Card(card.spent - amount);
        }
      }

      @Exposed
      record Charge(long amount, long afterHours) implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          if (afterHours > 0) {
            turn.schedule(
                "later", turn.now().plus(Duration.ofHours(afterHours)), new Charge(amount, 0));
            return card;
          }
          turn.put(
              VISITS, "shop", turn.get(VISITS, "shop").orElse(new Visit(0, Unknown.NONE)).next());
          return new Card(card.spent + amount);
        }
      }
    }

    record Till() {
      record Pay(long amount) implements ExternalStep<Till, Receipt> {
        @Override
        public CompletionStage<Receipt> run(Till till, Attempt attempt) {
          return CompletableFuture.completedStage(new Receipt(amount));
        }

        @Override
        public CompletionStage<?> undo(Till till, Receipt receipt, Attempt attempt) {
          return CompletableFuture.completedStage(receipt);
        }
      }
    }

    static App app() {
      return App.named("shop")
          .object("card", new Card(0))
          .saga(BUY)
          .saga(HELD)
          .service(Service.of("till", Till.class, new Till()).withKeyLifetime(Duration.ofHours(3)));
    }

    private V1() {}
  }

  /** Only adds: fields, handlers, and a second plan with one more step. */
  static final class V2 {
    record Visit(long count, @Nullable String note) {}

    static final Keyed<Visit> VISITS = new Keyed<>("visits", Visit.class);

    static final Saga<V1.Order, Void> BUY_1 =
        Saga.of(
            "buy",
            V1.Order.class,
            plan ->
                plan.deadline(DAYS)
                    .step(
                        "spend",
                        (order, done) -> new Card.Spend(order.amount(), "web").to(order.card())));

    static final Saga<V1.Order, Void> BUY =
        Saga.of(
            "buy",
            2,
            V1.Order.class,
            plan -> {
              plan.deadline(DAYS)
                  .step(
                      "spend",
                      (order, done) -> new Card.Spend(order.amount(), "web").to(order.card()));
              return plan.step("reward", (order, done) -> new Card.Reward().to(order.card()));
            });

    /** The same steps as the first plan, but one of them now needs a new handler. */
    static final Saga<V1.Order, Void> BUY_1_REWARDING =
        Saga.of(
            "buy",
            V1.Order.class,
            plan ->
                plan.deadline(DAYS)
                    .step("spend", (order, done) -> new Card.Reward().to(order.card())));

    static final Saga<V1.Order, Boolean> GIFT =
        Saga.of("gift", V1.Order.class, plan -> plan.awaitSignal("go", Boolean.class, DAYS));

    record Card(long spent, long points) {
      record Spend(long amount, String channel) implements Step<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          return new Card(card.spent + amount, card.points);
        }

        @Override
        public Card undo(Card card, Turn<Card> turn) {
          return new Card(card.spent - amount, card.points);
        }
      }

      record Reward() implements Step<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          return new Card(card.spent, card.points + 1);
        }

        @Override
        public Card undo(Card card, Turn<Card> turn) {
          return new Card(card.spent, card.points - 1);
        }
      }

      @Exposed
      record Charge(long amount, long afterHours) implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          if (afterHours > 0) {
            turn.schedule("later", turn.now().plus(Duration.ofHours(afterHours)), new Bonus());
          }
          turn.put(VISITS, "shop", new Visit(1, "vip"));
          return new Card(card.spent + amount, card.points);
        }
      }

      @Exposed
      record Bonus() implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          return new Card(card.spent, card.points + 100);
        }
      }

      @Exposed
      record Reorder(String id) implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          turn.start(BUY, id, new V1.Order(turn.key(), 1));
          return card;
        }
      }

      @Exposed
      record LastVisit() implements Query<Card, Visit> {
        @Override
        public Visit read(Card card, View view) {
          return view.get(VISITS, "shop").orElseThrow();
        }
      }
    }

    static App app() {
      return with(List.of(BUY_1, BUY, GIFT));
    }

    static App with(List<Saga<?, ?>> sagas) {
      App app = App.named("shop").object("card", new Card(0, 0));
      for (Saga<?, ?> saga : sagas) {
        app = app.saga(saga);
      }
      return app;
    }

    private V2() {}
  }

  /** Follows the first build, and counts in cents, so everything stored needs a migration. */
  static final class Cents {
    record Order(String card, long cents) {}

    record Visit(long times) {}

    record Receipt(long cents) {}

    static final Keyed<Visit> VISITS = new Keyed<>("visits", Visit.class);

    static final Saga<Order, Receipt> HELD =
        Saga.of(
            "held",
            Order.class,
            plan -> {
              var paid = plan.step("pay", (order, done) -> new Till.Pay(order.cents));
              plan.awaitSignal("go", Boolean.class, DAYS);
              plan.step(
                  "spend",
                  (order, done) ->
                      new Card.Spend(order.cents + done.get(paid).cents).to(order.card));
              return paid;
            });

    record Card(long cents) {
      record Spend(long cents) implements Step<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          return new Card(card.cents + cents);
        }

        @Override
        public Card undo(Card card, Turn<Card> turn) {
          return new Card(card.cents - cents);
        }
      }

      @Exposed
      record Charge(long cents) implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          turn.put(
              VISITS, "shop", new Visit(turn.get(VISITS, "shop").map(Visit::times).orElse(0L) + 1));
          return new Card(card.cents + cents);
        }
      }

      @Exposed
      record Hold(String id, long cents) implements Event<Card> {
        @Override
        public Card apply(Card card, Turn<Card> turn) {
          turn.start(HELD, id, new Order("other", cents), new Paid());
          return card;
        }
      }

      record Paid() implements Callback<Card, Receipt> {
        @Override
        public Card apply(Card card, Outcome<Receipt> outcome, Turn<Card> turn) {
          return new Card(card.cents + ((Outcome.Done<Receipt>) outcome).result().cents);
        }
      }

      @Exposed
      record Visits() implements Query<Card, Visit> {
        @Override
        public Visit read(Card card, View view) {
          return view.get(VISITS, "shop").orElseThrow();
        }
      }
    }

    record Till() {
      record Pay(long cents) implements ExternalStep<Till, Receipt> {
        @Override
        public CompletionStage<Receipt> run(Till till, Attempt attempt) {
          return CompletableFuture.completedStage(new Receipt(cents));
        }

        @Override
        public CompletionStage<?> undo(Till till, Receipt receipt, Attempt attempt) {
          return CompletableFuture.completedStage(receipt);
        }
      }
    }

    static App withoutMigrations() {
      return App.named("shop").object("card", new Card(0));
    }

    static App app() {
      return App.named("shop")
          .object(
              ObjectType.of("card", new Card(0))
                  .withMigration(new V1.Card(0), old -> new Card(100 * old.spent())))
          .saga(HELD)
          .service(Service.of("till", Till.class, new Till()).withKeyLifetime(Duration.ofHours(3)))
          .migration(Order.class, V1.Order.class, old -> new Order(old.card(), 100 * old.amount()))
          .migration(Receipt.class, V1.Receipt.class, old -> new Receipt(100 * old.amount()))
          .migration(Visit.class, V1.Visit.class, old -> new Visit(old.count()))
          .migration(
              Card.Spend.class, V1.Card.Spend.class, old -> new Card.Spend(100 * old.amount()))
          .migration(
              Card.Charge.class, V1.Card.Charge.class, old -> new Card.Charge(100 * old.amount()))
          .migration(Till.Pay.class, V1.Till.Pay.class, old -> new Till.Pay(100 * old.amount()));
    }

    private Cents() {}
  }
}
