package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A saga's start is repeated in other JSON, or a signal comes, after the saga has ended. */
class LateRepeatsTest {
  public record Order(Set<String> tags) {}

  public record Renamed(Set<String> tags) {}

  public record Migrated(Set<String> labels) {}

  public record Dated(Set<String> tags, List<LocalDate> days) {}

  public static final class Ordinary {
    public Set<String> tags = Set.of();

    static Ordinary of(Order order) {
      Ordinary made = new Ordinary();
      made.tags = order.tags;
      return made;
    }
  }

  private static final String FIRST = "{'tags':['a','b']}";
  private static final String TURNED = "{'tags':['b','a']}";

  private static <I> Saga<I, Void> plan(int version, Class<I> input) {
    return Saga.of(
        "order", version, input, plan -> plan.step("mark", (in, done) -> new Book.Mark().to("b")));
  }

  record Book() {
    record Mark() implements Step<Book> {
      @Override
      public Book apply(Book book, Turn<Book> turn) {
        return book;
      }

      @Override
      public Book undo(Book book, Turn<Book> turn) {
        return book;
      }
    }
  }

  private static App taking(Class<?> input) {
    return App.named("shop").object("book", new Book()).saga(plan(1, input));
  }

  /** The repeat's status, once {@code next} has replaced the build that took the first. */
  private static int repeat(App build, String first, App next, String again) {
    Cluster cluster = new Cluster(build, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    Node node = cluster.node(0);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    assertThat(cluster.ask(node, start(first)).body()).asString(UTF_8).contains("completed");
    Request purge = new Request.Purge(new Address("order", "o"), "");
    assertThat(cluster.ask(node, purge).body()).asString(UTF_8).contains("purged");
    node.crash();
    node.install(next);
    node.start();
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(node, start(again)).status();
  }

  private static Request start(String body) {
    return Request.start("order", "o", body.replace('\'', '"').getBytes(UTF_8), 5000);
  }

  @Test
  void itIsKnownByItsValue() {
    assertThat(repeat(taking(Order.class), FIRST, taking(Order.class), TURNED)).isEqualTo(200);
  }

  @Test
  void thoughItsClassHasBeenRenamed() {
    assertThat(repeat(taking(Order.class), FIRST, taking(Renamed.class), TURNED)).isEqualTo(200);
  }

  private static final App MIGRATED =
      taking(Migrated.class).migration(Migrated.class, Order.class, old -> new Migrated(old.tags));

  @Test
  void thoughItHasBeenMigrated() {
    assertThat(repeat(taking(Order.class), FIRST, MIGRATED, FIRST)).isEqualTo(200);
    assertThat(repeat(taking(Order.class), FIRST, MIGRATED, TURNED)).isEqualTo(200);
  }

  @Test
  void inTheNewFormItIsNeverCalledAnotherRequestOnceTheFirstBodyIsGone() {
    int ofTrueRepeat = repeat(taking(Order.class), FIRST, MIGRATED, "{'labels':['a','b']}");
    OpenBug.expect(
        "A hash can't be migrated",
        () -> assertThat(ofTrueRepeat).isEqualTo(200),
        () -> assertThat(ofTrueRepeat).isEqualTo(410));
    assertThat(repeat(taking(Order.class), FIRST, MIGRATED, "{'labels':['c']}")).isEqualTo(410);
    assertThat(repeat(MIGRATED, "{'labels':['a']}", MIGRATED, "{'labels':['c']}")).isEqualTo(409);
  }

  public record Amount(long amount) {}

  public record Euros(long amount) {}

  @Test
  void aMigrationThatKeepsTheNamesDoesNotMakeItAnotherRequestEither() {
    App cents =
        taking(Amount.class)
            .migration(Amount.class, Euros.class, old -> new Amount(100 * old.amount));

    assertThat(repeat(taking(Amount.class), "{'amount':5}", cents, "{ 'amount':5}")).isEqualTo(200);
    assertThat(repeat(taking(Amount.class), "{'amount':5}", cents, "{'amount':500}"))
        .isEqualTo(410);
  }

  @Test
  void thoughItsLongIsNowInQuotes() {
    App app = taking(Amount.class);

    assertThat(repeat(app, "{'amount':5}", app, "{'amount':'5'}")).isEqualTo(200);
    assertThat(repeat(app, "{'amount':5}", app, "{'amount':'6'}")).isEqualTo(409);
  }

  @Test
  void theSameBytesAreARepeatThoughARollbackCannotReadThem() {
    String noted = "{'tags':['a'],'note':'x'}";

    assertThat(repeat(taking(Noted.class), noted, taking(Order.class), noted)).isEqualTo(200);
  }

  @Test
  void thoughANewerPlanTakesAnotherInput() {
    App next = taking(Order.class).saga(plan(2, Migrated.class));

    assertThat(repeat(taking(Order.class), FIRST, next, TURNED)).isEqualTo(200);
  }

  @Test
  void thoughItsSetIsInAnOrdinaryClass() {
    App app =
        taking(Ordinary.class)
            .storeAs(Ordinary.class, Order.class, it -> new Order(it.tags), Ordinary::of);

    assertThat(repeat(app, FIRST, app, TURNED)).isEqualTo(200);
  }

  @Test
  void thoughItHasVeryManyDates() {
    String days = ",'days':" + Collections.nCopies(1001, "'2030-01-01'") + "}";
    App app = taking(Dated.class);

    assertThat(repeat(app, FIRST.replace("}", days), app, TURNED.replace("}", days)))
        .isEqualTo(200);
  }

  public record Noted(Set<String> tags, String note) {}

  @Test
  void thoughItIsWrittenForANewerPlanThatHasAddedAField() {
    App next = taking(Order.class).saga(plan(2, Noted.class));

    assertThat(repeat(taking(Order.class), FIRST, next, "{'tags':['a','b'],'note':''}"))
        .isEqualTo(200);
    assertThat(repeat(taking(Order.class), FIRST, next, "{'tags':['a','b'],'note':'x'}"))
        .isEqualTo(409);
    assertThat(repeat(taking(Order.class), FIRST, next, "{'tags':['c'],'note':''}")).isEqualTo(409);
    assertThat(
            repeat(
                taking(Order.class),
                FIRST,
                taking(Order.class).saga(plan(2, Migrated.class)),
                "{'labels':['a','b']}"))
        .isEqualTo(410);
  }

  record Till() {
    @Exposed
    record Pay(long amount) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return till;
      }
    }
  }

  @Test
  void aRepeatThatCannotBeReadForNowIsNotToldThatNothingWasDone() {
    App app = App.named("shop").object("till", new Till());
    Cluster cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    Node node = cluster.node(0);
    cluster.time().runUntil(cluster::healthy, 60_000);
    Request first = Request.invoke("till", "t", "pay", Json.write(Map.of("amount", 5)), "k");
    Request respelt = Request.invoke("till", "t", "pay", Json.write(Map.of("amount", "5")), "k");
    assertThat(cluster.ask(node, first).status()).isEqualTo(200);

    cluster.ask(node, new Request.Pause(0, Request.Pause.Verb.PAUSE, "till", "pay"));

    assertThat(cluster.ask(node, first).status()).isEqualTo(200);
    assertThat(cluster.ask(node, respelt).status()).isEqualTo(503);
    cluster.ask(node, new Request.Pause(0, Request.Pause.Verb.RESUME, "till", "pay"));
    assertThat(cluster.ask(node, respelt).status()).isEqualTo(200);
  }

  private static App awaiting(int version, String signal) {
    return App.named("shop")
        .saga(
            Saga.of(
                "order",
                version,
                Order.class,
                plan -> plan.awaitSignalOrContinue(signal, Boolean.class, Duration.ofSeconds(1))));
  }

  @Test
  void aLateSignalConflictsThoughTheNewestPlanHasDroppedIt() {
    Cluster cluster =
        new Cluster(awaiting(1, "go"), new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    Node node = cluster.node(0);
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(cluster.ask(node, start(FIRST)).body()).asString(UTF_8).contains("completed");
    node.crash();
    node.install(awaiting(2, "other"));
    node.start();
    cluster.time().runUntil(cluster::healthy, 60_000);

    Request late = Request.signal("order", "o", "go", Json.write(true));
    assertThat(cluster.ask(node, late).status()).isEqualTo(409);
  }
}
