package dev.skald.verify.audit;

import static dev.skald.verify.audit.Promise.ANSWERS;
import static dev.skald.verify.audit.Promise.CAUSE;
import static dev.skald.verify.audit.Promise.CONSERVED;
import static dev.skald.verify.audit.Promise.DURABLE;
import static dev.skald.verify.audit.Promise.ENDS;
import static dev.skald.verify.audit.Promise.LINEARIZABLE;
import static dev.skald.verify.audit.Promise.ONCE;
import static dev.skald.verify.audit.Promise.ORDER;
import static dev.skald.verify.audit.Promise.REFUSALS;
import static dev.skald.verify.audit.Promise.SCHEDULES;
import static dev.skald.verify.audit.Scene.BAD_ADDRESS;
import static dev.skald.verify.audit.Scene.CART;
import static dev.skald.verify.audit.Scene.DUE;
import static dev.skald.verify.audit.Scene.NAMES;
import static dev.skald.verify.audit.Scene.SECOND;
import static dev.skald.verify.history.Status.COMPENSATED;
import static dev.skald.verify.history.Status.COMPENSATING;
import static dev.skald.verify.history.Status.COMPLETED;
import static dev.skald.verify.history.Status.MISSING;
import static dev.skald.verify.history.Status.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Entry.ProbeRead;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.Entry.ReminderSeen;
import dev.skald.verify.history.Entry.Surprise;
import dev.skald.verify.history.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Each case changes a correct run in one way, and names exactly the promises that this breaks. */
class AuditTest {
  @TempDir Path folder;

  @Test
  void aSagaMayBeGoneOnlyIfTheRetentionIsShort(@TempDir Path other) {
    Scene scene = new Scene();
    scene.expire(0);
    assertThat(scene.audit(folder, true).broken()).isEmpty();
    assertThat(scene.audit(other, false).broken()).containsKey(Promise.ANSWERS);
  }

  private DynamicTest when(String name, Consumer<Scene> change, Promise... broken) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          Scene scene = new Scene();
          change.accept(scene);
          Findings findings = scene.audit(Files.createTempDirectory(folder, "history"));
          assertThat(findings.broken()).containsOnlyKeys(broken);
        });
  }

  private static Checkout told(int number, Cart cart, long ended, Status status) {
    return new Checkout("", number, cart, 0, ended, 1, List.of(status), List.of(), false, null);
  }

  @Test
  void aCorrectRunPassesAndTestsSomething() {
    Findings findings = new Scene().audit(folder);
    assertThat(findings.broken()).isEmpty();
    assertThat(List.of(DURABLE, ENDS, CAUSE, CONSERVED, ONCE, ORDER, SCHEDULES, REFUSALS, ANSWERS))
        .allMatch(promise -> findings.checks(promise) > 0);
  }

  @TestFactory
  List<DynamicTest> sagas() {
    Cart tooMany = new Cart(0, new int[] {0}, new int[] {99}, 1, 1, false, false);
    Checkout unknown = new Checkout("", 3, CART, 0, 1, 1, List.of(), List.of(), true, null);
    List<Status> undone = List.of(COMPENSATED);
    List<Status> done = List.of(COMPLETED);
    return List.of(
        when("an acknowledged saga is gone", s -> s.saga(1, MISSING), DURABLE),
        when(
            "a saga vanishes, and comes back",
            s -> s.checkout(1, BAD_ADDRESS, COMPENSATED, RUNNING, MISSING, COMPENSATED),
            DURABLE),
        when("a saga never ends", s -> s.checkout(3, CART, RUNNING, RUNNING), ENDS),
        when(
            "compensating turns into completed",
            s -> s.checkout(0, CART, COMPLETED, COMPENSATING, COMPLETED),
            ENDS),
        when(
            "a duplicate is told another end",
            s -> s.add(new Checkout("", 0, CART, 0, 1, 1, done, undone, false, null), COMPLETED),
            ENDS),
        when("a refused saga exists", s -> s.saga(2, COMPENSATED), REFUSALS),
        when("an unknown start took effect", s -> s.add(unknown, COMPENSATED)),
        when("an unknown start had no effect", s -> s.add(unknown, MISSING)),
        when(
            "undone early for no cause",
            s -> s.add(told(3, CART, SECOND, COMPENSATED), COMPENSATED),
            CAUSE),
        when(
            "undone at the deadline",
            s -> s.add(told(3, CART, 30 * SECOND, COMPENSATED), COMPENSATED)),
        when("undone for want of stock", s -> s.checkout(3, tooMany, COMPENSATED, COMPENSATED)),
        when(
            "completed before its order showed it",
            s ->
                s.add(
                    new Checkout("", 0, CART, 0, 1, 1, done, List.of(), false, "null"), COMPLETED),
            LINEARIZABLE),
        when(
            "a declined card completes",
            s -> {
              Cart declined = new Cart(0, CART.items(), CART.quantities(), 50, 700, true, false);
              s.checkout(0, declined, COMPLETED, COMPLETED);
            },
            CONSERVED));
  }

  @TestFactory
  List<DynamicTest> stockAndMoney() {
    return List.of(
        when("an undo is skipped", s -> s.stock(96, 4), CONSERVED),
        when("an undo runs twice", s -> s.wallet(970, 30), CONSERVED),
        when("a restock is lost", s -> s.stock(0, 3), DURABLE),
        when("a deposit counts twice", s -> s.wallet(1950, 50), ONCE),
        when(
            "a refund is missing",
            s -> s.ledger.charge(NAMES.checkout(2), "x", 700, false),
            CONSERVED),
        when(
            "charged twice, and refunded",
            s -> s.ledger.charge(NAMES.checkout(1), "x", 300, true),
            ONCE),
        when(
            "a charge for no checkout",
            s -> s.ledger.charge(NAMES.checkout(9), "x", 1, false),
            CONSERVED),
        when("another user's charge", s -> s.ledger.charge("someone-else", "x", 1, false)),
        when("an undone order ships", s -> s.shipment(1, "ch1", 2), CONSERVED),
        when("nothing ships", s -> s.state(NAMES.orderPath(0), "{'shipment':null}"), CONSERVED),
        when("the wrong lines ship", s -> s.shipment(0, "ch0", 5), CONSERVED),
        when("the wrong charge is named", s -> s.shipment(0, "ch1", 2), CONSERVED),
        when(
            "two clients' supplies add up",
            s -> {
              s.otherClient.add(Scene.calls(Calls.Kind.RESTOCK, 100, "a", 0));
              s.stock(197, 3);
            }),
        when(
            "the second client's supply is lost",
            s -> s.otherClient.add(Scene.calls(Calls.Kind.RESTOCK, 100, "a", 0)),
            DURABLE));
  }

  @TestFactory
  List<DynamicTest> events() {
    return List.of(
        when("an event is lost", s -> s.customer(NAMES.viewer(2), 0, 0, 0), DURABLE),
        when("an unknown event counts", s -> s.customer(NAMES.viewer(2), 2, 0, 0)),
        when("an event counts twice", s -> s.customer(NAMES.viewer(2), 3, 0, 0), ONCE),
        when("a refused event counts", s -> s.customer(NAMES.viewer(1), 2, 0, 0), REFUSALS),
        when("a forward is lost", s -> s.customer(NAMES.listener(0), 2, 33, 0), DURABLE),
        when("a forward comes twice", s -> s.customer(NAMES.listener(0), 4, 0, 0), ONCE),
        when("forwards swap", s -> s.customer(NAMES.listener(0), 3, (31 + 3) * 31 + 2, 0), ORDER));
  }

  @TestFactory
  List<DynamicTest> reads() {
    ProbeRead sawSecond = new ProbeRead(0, 0, 2, 33, 35, 40);
    return List.of(
        when(
            "a read is stale", s -> s.entries.add(new ProbeRead(0, 0, 0, 0, 21, 25)), LINEARIZABLE),
        when(
            "a slow read gives the old state",
            s -> s.entries.add(new ProbeRead(0, 0, 1, 1, 59, 900))),
        when(
            "overlapping reads disagree",
            s -> s.entries.addAll(List.of(sawSecond, new ProbeRead(0, 1, 1, 1, 39, 50)))),
        when(
            "a read goes back during a write",
            s -> s.entries.addAll(List.of(sawSecond, new ProbeRead(0, 1, 1, 1, 41, 50))),
            LINEARIZABLE),
        when(
            "a read sees the future", s -> s.entries.add(new ProbeRead(0, 0, 2, 33, 21, 25)), ONCE),
        when("a batch is reordered", s -> s.entries.add(new ProbeRead(0, 0, 2, 63, 61, 65)), ORDER),
        when("the last write is lost", s -> s.customer(NAMES.probe(0), 1, 1, 0), DURABLE),
        when(
            "a write that was read is lost",
            s -> {
              s.entries.add(new ProbeWrite(0, 3, 70, 99, false));
              s.entries.add(new ProbeRead(0, 0, 3, 33 * 31 + 3, 80, 90));
            },
            DURABLE));
  }

  @TestFactory
  List<DynamicTest> remindersAndAnswers() {
    return List.of(
        when("a reminder fires early", s -> s.sleeper(0, 1, DUE - 1), SCHEDULES),
        when("it is seen early", s -> s.entries.add(new ReminderSeen(0, DUE, DUE - 9)), SCHEDULES),
        when("it fires twice", s -> s.sleeper(0, 2, DUE), SCHEDULES),
        when("it never fires", s -> s.sleeper(0, 0, 0), SCHEDULES),
        when("a refused one fires", s -> s.sleeper(1, 1, DUE), REFUSALS),
        when("an answer is a 500", s -> s.entries.add(new Surprise(1, "GET /", "500")), ANSWERS),
        when("an object stays unreadable", s -> s.unavailable(NAMES.orderPath(0)), ANSWERS));
  }
}
