package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.ObjectType;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.model.catalog.Catalog;
import dev.skald.testkit.cluster.Hang;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an application sees of its indexes. */
class IndexTest {
  enum Stage {
    OPEN,
    PAID,
    CLOSED
  }

  record Buyer(String name) {}

  record Order(Optional<Buyer> buyer, Stage stage, long owed) {
    @Exposed
    record Place(String name, Stage stage, long owed) implements Event<Order> {
      @Override
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(Optional.of(new Buyer(name)), stage, owed);
      }
    }

    @Exposed
    record Forget() implements Event<Order> {
      @Override
      public Order apply(Order order, Turn<Order> turn) {
        turn.delete();
        return order;
      }
    }

    record Pay() implements Step<Order> {
      @Override
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(order.buyer, Stage.PAID, order.owed);
      }

      @Override
      public Order undo(Order order, Turn<Order> turn) {
        return new Order(order.buyer, Stage.OPEN, order.owed);
      }
    }
  }

  record Payment(String order) {}

  private static final Saga<Payment, Boolean> PAYMENT =
      Saga.of(
          "payment",
          Payment.class,
          plan -> {
            plan.step("pay", (it, done) -> new Order.Pay().to(it.order()));
            plan.awaitSignal("review", Boolean.class, Duration.ofDays(30));
            return plan.alongside().awaitSignal("audit", Boolean.class, Duration.ofDays(30));
          });

  private static final Order NO_ORDER = new Order(Optional.empty(), Stage.OPEN, 0);
  private static final App PLAIN = App.named("shop").object("order", NO_ORDER).saga(PAYMENT);
  private static final Index<Order> ANY = Index.of(Order.class, "it");
  private static final Index<Order> BY_STAGE =
      Index.of(Order.class, "byStage").by("buyer.name", "stage");
  private static final Index<Void> WAITING = Index.of(PAYMENT, "waiting").by("awaiting");
  private static final Index<Void> BY_ORDER =
      Index.of(PAYMENT, "byOrder").by("input.order", "status");
  private static final App INDEXED = PLAIN.index(BY_STAGE).index(WAITING).index(BY_ORDER);

  @Test
  void followsTurnsStepsUndosAndDeletions() {
    Sim.explore(
        5,
        () -> INDEXED,
        sim -> {
          sim.send(new Order.Place("ada", Stage.OPEN, 5), "b");
          sim.send(new Order.Place("ada", Stage.OPEN, 5), "a");
          sim.send(new Order.Place("bob", Stage.OPEN, 5), "c");
          assertThat(sim.find(BY_STAGE, "ada", Stage.OPEN)).containsExactly("a", "b");

          SagaRun<Boolean> payment = sim.start(PAYMENT, "p", new Payment("a"));
          assertThat(sim.find(BY_STAGE, "ada", Stage.PAID)).containsExactly("a");
          assertThat(sim.find(WAITING, "review")).containsExactly("p");
          assertThat(sim.find(WAITING, "audit")).containsExactly("p");
          payment.signal("review", true);
          assertThat(sim.find(WAITING, "review")).isEmpty();
          assertThat(sim.find(WAITING, "audit")).containsExactly("p");

          payment.cancel();
          sim.send(new Order.Forget(), "b");
          assertThat(sim.find(BY_STAGE, "ada", Stage.OPEN)).containsExactly("a");
          assertThat(sim.find(WAITING, "audit")).isEmpty();
          assertThat(sim.find(BY_ORDER, "a", "running")).isEmpty();
          assertThat(sim.find(BY_ORDER, "a", "compensated")).containsExactly("p");
        });
  }

  @Test
  void aNewIndexHasWhatCameBeforeIt() throws Refusal {
    Sim sim = Sim.of(PLAIN);
    sim.send(new Order.Place("ada", Stage.OPEN, 5), "a");
    sim.start(PAYMENT, "ended", new Payment("a")).cancel();
    sim.settle();
    sim.start(PAYMENT, "waits", new Payment("a"));
    sim.upgrade(INDEXED);
    assertThat(sim.find(BY_STAGE, "ada", Stage.PAID)).containsExactly("a");
    assertThat(sim.find(WAITING, "review")).containsExactly("waits");
    assertThat(sim.find(BY_ORDER, "a", "compensated")).containsExactly("ended");
    sim.advance(Duration.ofDays(2));
    assertThat(sim.find(BY_ORDER, "a", "compensated")).isEmpty();
  }

  @Test
  void aChangedConditionTakesEffectUnderTheSameName() throws Refusal {
    Sim sim = Sim.of(PLAIN);
    sim.send(new Order.Place("ada", Stage.OPEN, -1), "a");
    sim.send(new Order.Place("bob", Stage.PAID, 0), "b");
    sim.send(new Order.Place("", Stage.CLOSED, 1), "c");
    assertThat(foundBy(sim, ANY)).isEqualTo("abc");
    assertThat(foundBy(sim, ANY.whereBelow("owed", 0))).isEqualTo("a");
    assertThat(foundBy(sim, ANY.whereBelow("owed", 1))).isEqualTo("ab");
    assertThat(foundBy(sim, ANY.whereAbove("owed", 0))).isEqualTo("c");
    assertThat(foundBy(sim, ANY.where("stage", Stage.OPEN, Stage.CLOSED))).isEqualTo("ac");
    assertThat(foundBy(sim, ANY.whereNot("buyer.name", "ada"))).isEqualTo("bc");
    assertThat(foundBy(sim, ANY.whereAbsent("buyer.name"))).isEqualTo("c");
    assertThat(foundBy(sim, ANY.wherePresent("buyer.name").whereAbove("owed", -1))).isEqualTo("b");
  }

  private static String foundBy(Sim sim, Index<Order> index) {
    sim.upgrade(PLAIN.index(index));
    return String.join("", sim.find(index));
  }

  record Run(String name, int orders) {
    static final AtomicInteger READS = new AtomicInteger();

    @Override
    public String name() {
      READS.incrementAndGet();
      return name;
    }
  }

  @Test
  void aSagasInputIsNotReadAgainAtEachChildsReport() {
    Saga<Payment, Void> child =
        Saga.of(
            "child",
            Payment.class,
            plan -> plan.step("pay", (it, done) -> new Order.Pay().to(it.order())));
    Saga<Run, Void> run =
        Saga.of(
            "run",
            Run.class,
            plan ->
                plan.children(
                    "all",
                    child,
                    (it, done) ->
                        IntStream.range(0, it.orders())
                            .mapToObj(i -> new Payment("o" + i))
                            .toList(),
                    Payment::order));
    Index<Void> byName = Index.of(run, "byName").by("input.name", "status");
    Sim sim = Sim.of(PLAIN.saga(child).saga(run).index(byName));
    sim.start(run, "r", new Run("May", 200)).await();
    assertThat(sim.find(byName, "May", "completed")).containsExactly("r");
    assertThat(Run.READS).hasValueLessThan(20);
  }

  /** It is stored as an {@link Order} is, and shows something else. */
  record Rounded(Optional<Buyer> buyer, Stage stage, long owed) {
    Rounded {
      owed = owed / 10 * 10;
    }

    @Override
    public Stage stage() {
      return Stage.CLOSED;
    }
  }

  @Test
  void anIndexGoesByStoredValuesWhateverTheCodeMakesOfThem() throws Refusal {
    Sim sim = Sim.of(App.named("shop").object("order", NO_ORDER).index(ANY.by("owed", "stage")));
    sim.send(new Order.Place("ada", Stage.OPEN, 16), "a");
    Index<Rounded> kept = Index.of(Rounded.class, "it").by("owed", "stage");
    Index<Rounded> added = Index.of(Rounded.class, "added").by("owed", "stage");

    sim.upgrade(
        App.named("shop")
            .object("order", new Rounded(Optional.empty(), Stage.OPEN, 0))
            .index(kept)
            .index(added));

    for (Index<Rounded> index : List.of(kept, added)) {
      assertThat(sim.find(index, 16, Stage.OPEN)).containsExactly("a");
      assertThat(sim.find(index, 10, Stage.CLOSED)).isEmpty();
    }
  }

  record OldOrder(Optional<Buyer> buyer, Stage stage, long owed) {}

  @Test
  void aMigrationRefillsItAndOneThatFailsKeepsItFilling() throws Refusal {
    Index<Order> byDebt = ANY.by("owed");
    Sim sim = Sim.of(PLAIN.index(byDebt));
    sim.send(new Order.Place("ada", Stage.OPEN, 6), "a");

    sim.upgrade(dividedBy(0).index(byDebt));
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.stalled()).singleElement().asString().startsWith("order/a: index: ");
    assertThatThrownBy(() -> sim.find(byDebt, 6)).hasMessageContaining("still being filled");

    sim.upgrade(dividedBy(2).index(byDebt));
    assertThat(sim.find(byDebt, 6)).isEmpty();
    assertThat(sim.find(byDebt, 3)).containsExactly("a");
    assertThat(sim.stalled()).isEmpty();
  }

  private static App dividedBy(int divisor) {
    OldOrder initial = new OldOrder(Optional.empty(), Stage.OPEN, 0);
    return App.named("shop")
        .object(
            ObjectType.of("order", NO_ORDER)
                .withMigration(
                    initial, old -> new Order(old.buyer(), old.stage(), old.owed() / divisor)))
        .saga(PAYMENT);
  }

  record OldPayment(String order) {}

  record Invoice(String order, String note) {}

  private static <I> Saga<I, ?> waiting(int version, Class<I> input, Duration wait) {
    return Saga.of(
        "bill", version, input, plan -> plan.awaitSignalOrContinue("go", Boolean.class, wait));
  }

  @Test
  void theSagasOfARetiredPlanAreFiledByAPlanThatTakesTheirInputsClass() {
    Saga<Payment, ?> first = waiting(1, Payment.class, Duration.ofSeconds(1));
    Saga<Payment, ?> second = waiting(2, Payment.class, Duration.ofSeconds(1));
    Index<Void> byOrder = Index.of(second, "byOrder").by("input.order");
    Index<Void> ofA = Index.of(second, "ofA").where("input.order", "a").by("status");
    Sim sim = Sim.of(PLAIN.saga(first).index(byOrder));
    sim.start(first, "old", new Payment("a")).await();

    sim.upgrade(PLAIN.saga(second).index(byOrder).index(ofA));

    assertThat(sim.find(byOrder, "a")).containsExactly("old");
    assertThat(sim.find(ofA, "completed")).containsExactly("old");
  }

  record RenamedPayment(String order) {}

  @Test
  void thoughThatClassWasRenamedAfterTheyHadEnded() {
    Saga<Payment, ?> first = waiting(1, Payment.class, Duration.ofSeconds(1));
    Saga<RenamedPayment, ?> renamed = waiting(1, RenamedPayment.class, Duration.ofSeconds(1));
    Saga<RenamedPayment, ?> second = waiting(2, RenamedPayment.class, Duration.ofSeconds(1));
    Index<Void> byOrder = Index.of(second, "byOrder").by("input.order");
    Index<Void> ofA = Index.of(second, "ofA").where("input.order", "a").by("status");
    Sim.explore(
        5,
        () -> PLAIN.saga(first).index(byOrder),
        sim -> {
          sim.start(first, "old", new Payment("a")).await();
          sim.upgrade(PLAIN.saga(renamed).index(byOrder));
          sim.settle();

          sim.upgrade(PLAIN.saga(second).index(byOrder).index(ofA));
          sim.settle();

          assertThat(sim.find(ofA, "completed")).containsExactly("old");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"the index goes", "the saga expires"})
  void anUpgradeIsRefusedWhileItWouldLeaveAnIndexUnableToReadAnEndedSaga(String until) {
    Saga<Payment, ?> first = waiting(1, Payment.class, Duration.ofSeconds(1));
    Saga<Invoice, ?> second = waiting(2, Invoice.class, Duration.ofSeconds(1));
    Index<Void> byOrder = Index.of(second, "byOrder").by("input.order");
    Sim sim = Sim.of(PLAIN.saga(first).index(byOrder));
    sim.start(first, "old", new Payment("a")).await();
    App retired = PLAIN.saga(second);

    assertThatThrownBy(() -> sim.upgrade(retired.index(byOrder)))
        .hasMessageContainingAll("a plan of bill that takes", "Payment", "needed by 1");
    assertThat(sim.find(byOrder, "a")).containsExactly("old");

    if (until.equals("the index goes")) {
      sim.upgrade(retired);
    } else {
      sim.advance(Duration.ofHours(25));
      sim.upgrade(retired.index(byOrder));
      assertThat(sim.find(byOrder, "a")).isEmpty();
    }
    assertThat(sim.stalled()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"the plan returns", "the saga expires"})
  void anIndexWaitsWhileNoPlanTakesAnEndedSagasInput(String until) {
    Saga<Payment, ?> first = waiting(1, Payment.class, Duration.ofSeconds(1));
    Saga<Invoice, ?> second = waiting(2, Invoice.class, Duration.ofSeconds(1));
    Index<Void> byOrder = Index.of(second, "byOrder").by("input.order");
    Index<Void> byStatus = Index.of(second, "byStatus").by("status");
    Sim sim = Sim.of(PLAIN.saga(first).index(byOrder));
    sim.start(first, "old", new Payment("a")).await();

    App retired = PLAIN.saga(second).index(byOrder).index(byStatus);
    sim.forceDeploy(retired).finish();

    assertThatThrownBy(() -> sim.find(byOrder, "a")).hasMessageContaining("still being filled");
    assertThat(sim.find(byStatus, "completed")).containsExactly("old");
    assertThat(sim.stalled()).singleElement().asString().contains("bill/old", "byOrder");
    if (until.equals("the plan returns")) {
      sim.upgrade(retired.saga(first));
      assertThat(sim.find(byOrder, "a")).containsExactly("old");
    } else {
      sim.advance(Duration.ofHours(31));
      assertThat(sim.find(byOrder, "a")).isEmpty();
    }
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void anIndexThatNeedsALostInputSaysSoAndHoldsUpNoOther() {
    Saga<Payment, ?> slow = waiting(1, Payment.class, Duration.ofDays(3));
    Index<Void> ended = Index.of(slow, "ended").where("status", "completed");
    Index<Void> byStatus = Index.of(slow, "byStatus").by("status");
    Index<Void> ofA = Index.of(slow, "ofA").where("input.order", "a");
    App app = PLAIN.saga(slow).index(byStatus);
    Sim sim = Sim.of(app);
    sim.start(slow, "first", new Payment("a"));
    sim.advance(Duration.ofHours(20));
    sim.start(slow, "kept", new Payment("a"));
    sim.start(slow, "other", new Payment("b"));
    sim.advance(Duration.ofHours(53));

    sim.upgrade(app.index(ended).index(ofA));

    assertThat(sim.find(byStatus, "running")).containsExactly("kept", "other");
    assertThat(sim.find(ended)).containsExactly("first");
    assertThatThrownBy(() -> sim.find(ofA)).hasMessageContaining("still being filled");
    assertThat(sim.stalled()).singleElement().asString().contains("bill/first", "ofA");

    sim.advance(Duration.ofHours(26));

    assertThat(sim.find(ofA)).containsExactly("kept");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void noInputIsLostWhileAnIndexReadsIt() {
    Saga<Payment, ?> slow = waiting(1, Payment.class, Duration.ofDays(3));
    Index<Void> older = Index.of(slow, "older").by("input.order");
    Index<Void> ofA = Index.of(slow, "ofA").where("input.order", "a");
    App app = PLAIN.saga(slow).index(older);
    Sim sim = Sim.of(app);
    sim.start(slow, "first", new Payment("a"));
    sim.advance(Duration.ofHours(20));
    sim.start(slow, "kept", new Payment("a"));
    sim.start(slow, "other", new Payment("b"));
    sim.advance(Duration.ofHours(53));

    sim.upgrade(app.index(ofA));

    assertThat(sim.find(older, "a")).containsExactly("first", "kept");
    assertThat(sim.find(ofA)).containsExactly("first", "kept");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void anEndedSagaWhoseInputHasGoneIsFiledAgainOnceAMigrationIsMended() {
    Saga<Payment, ?> slow = waiting(1, Payment.class, Duration.ofDays(3));
    Index<Void> byOrder = Index.of(slow, "byOrder").by("input.order");
    App app = PLAIN.saga(slow).index(byOrder);
    Sim sim = Sim.of(app);
    sim.start(slow, "s", new Payment("a"));
    sim.upgrade(app.migration(Payment.class, OldPayment.class, old -> new Payment("wrong")));
    sim.advance(Duration.ofHours(73));

    sim.upgrade(app.migration(Payment.class, OldPayment.class, old -> new Payment(old.order())));

    assertThat(sim.find(byOrder, "a")).containsExactly("s");
    assertThat(sim.find(byOrder, "wrong")).isEmpty();
  }

  @Test
  void anEndedSagaWhoseInputCannotBeReadHoldsUpTheIndexesThatReadIt() {
    Saga<Payment, ?> quick = waiting(1, Payment.class, Duration.ofSeconds(1));
    Index<Void> byOrder = Index.of(quick, "byOrder").by("input.order");
    Index<Void> byStatus = Index.of(quick, "byStatus").by("status");
    Index<Void> ofA = Index.of(quick, "ofA").where("input.order", "a");
    App app = PLAIN.saga(quick).index(byOrder);
    Sim sim = Sim.of(app);
    sim.start(quick, "s", new Payment("a")).await();

    sim.upgrade(
        app.migration(Payment.class, OldPayment.class, old -> new Payment(old.order().substring(2)))
            .index(byStatus)
            .index(ofA));

    assertThatThrownBy(() -> sim.find(byOrder, "a")).hasMessageContaining("being filled");
    assertThat(sim.find(byStatus, "completed")).containsExactly("s");
    assertThatThrownBy(() -> sim.find(ofA)).hasMessageContaining("still being filled");
  }

  @Test
  void aSagaThatItsPlanHasGotQuarantinedHoldsUpNoIndex() {
    Saga<Payment, Void> stuck =
        Saga.of(
            "stuck",
            Payment.class,
            plan -> {
              plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofSeconds(1));
              return plan.step(
                  "pay",
                  (it, done) -> {
                    Hang.thisTurn();
                    return new Order.Pay().to("a");
                  });
            });
    Index<Void> byOrder = Index.of(stuck, "byOrder").by("input.order");
    Sim sim = Sim.of(PLAIN.saga(stuck).index(byOrder));

    sim.start(stuck, "s", new Payment("a"));
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.stalled()).anyMatch(line -> line.contains("did not return"));

    assertThat(sim.find(byOrder, "a")).containsExactly("s");
    sim.upgrade(INDEXED.saga(stuck).index(byOrder));
    assertThat(sim.find(byOrder, "a")).containsExactly("s");
  }

  @Test
  void aRowThatNoLongerMatchesIsNotGivenAndHasItsShardGoneThrough() throws Refusal {
    AtomicInteger rate = new AtomicInteger(1);
    Index<Order> byDebt = ANY.by("owed");
    Sim sim = Sim.of(PLAIN);
    sim.send(new Order.Place("ada", Stage.OPEN, 6), "a");
    sim.upgrade(
        App.named("shop")
            .object(
                ObjectType.of("order", NO_ORDER)
                    .withMigration(
                        new OldOrder(Optional.empty(), Stage.OPEN, 0),
                        old -> new Order(old.buyer(), old.stage(), old.owed() * rate.get())))
            .index(byDebt));
    assertThat(sim.find(byDebt, 6)).containsExactly("a");

    rate.set(2);

    assertThat(sim.find(byDebt, 6)).isEmpty();
    assertThat(sim.find(byDebt, 12)).containsExactly("a");
  }

  @Test
  void mistakesInADeclarationAreNamed() {
    Map.of(
            ANY.by("buyer.nmae"),
            "Buyer has only [name]",
            ANY.by("buyer"),
            "must be text",
            ANY.whereBelow("stage", 1),
            "stage must be a whole number",
            ANY.where("stage", "open"),
            "must be one of [OPEN, PAID, CLOSED]",
            WAITING.where("awaiting", "pay"),
            "must be one of [review, audit]",
            Index.of(Buyer.class, "it"),
            "No object type has the state",
            BY_STAGE,
            "two indexes named byStage")
        .forEach(
            (index, message) ->
                assertThatThrownBy(() -> new Catalog(PLAIN.index(BY_STAGE).index(index)))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining(message));
  }
}
