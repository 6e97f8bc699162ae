package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.Named;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A result that is kept for clients meets a later migration. */
class KeptResultsTest {
  record Receipt(long amount) {}

  record Euros(long amount) {}

  record Wrapped(Receipt receipt) {}

  record Till() {
    @Exposed
    record Pay() implements Command<Till, Receipt> {
      @Override
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt(5));
      }
    }

    @Exposed
    record Many() implements Command<Till, Map<String, List<Receipt>>> {
      @Override
      public Reply<Till, Map<String, List<Receipt>>> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, Map.of("a", List.of(new Receipt(5))));
      }
    }

    @Exposed
    record Any() implements Command<Till, Map<String, Object>> {
      @Override
      public Reply<Till, Map<String, Object>> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, Map.of("a", new Receipt(5)));
      }
    }

    @Exposed
    record Wrap() implements Command<Till, Wrapped> {
      @Override
      public Reply<Till, Wrapped> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Wrapped(new Receipt(5)));
      }
    }
  }

  private static final App FIRST =
      App.named("shop")
          .object("till", new Till())
          .saga(
              Saga.of(
                  "one",
                  String.class,
                  plan ->
                      plan.pointOfNoReturn().finish("pay", (key, done) -> new Till.Pay().to(key))))
          .saga(
              Saga.of(
                  "list",
                  String.class,
                  plan ->
                      plan.pointOfNoReturn()
                          .finish("pay", (key, done) -> new Till.Pay().to(key))
                          .map(List::of)));
  private static final App MIGRATED =
      FIRST.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount));

  private final Cluster cluster =
      new Cluster(FIRST, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);

  private Response askOn(App build, Request request) {
    cluster.node(0).crash();
    cluster.node(0).install(build);
    cluster.node(0).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    return cluster.ask(cluster.node(0), request);
  }

  private Response repeated(Request request) {
    assertThat(askOn(FIRST, request).body()).asString(UTF_8).contains("{\"amount\":5}");
    return askOn(MIGRATED, request);
  }

  private static Request call(String handler, String key) {
    return Request.call("till", "a", handler, Json.write(Map.of()), key);
  }

  private static Request start(String type, String id) {
    return Request.start(type, id, Json.write("a"), 5000);
  }

  @Test
  void aRepeatedCallsResultIsMigratedOnce() {
    Response repeat = repeated(call("pay", "old"));
    Response fresh = askOn(MIGRATED, call("pay", "new"));

    assertThat(repeat.body()).asString(UTF_8).isEqualTo("{\"amount\":500}");
    assertThat(repeat.typeHash()).isEqualTo(fresh.typeHash());
    assertThat(askOn(MIGRATED, call("pay", "new")).body()).isEqualTo(fresh.body());
    assertThat(repeated(call("many", "k")).body())
        .asString(UTF_8)
        .isEqualTo("{\"a\":[{\"amount\":500}]}");
  }

  @Test
  void anOptionalResultGoesOnlyThroughTheMigrationsThatItHasMissed() {
    record Cents(long amount) {}
    App once =
        MIGRATED.saga(
            Saga.of(
                "maybe",
                String.class,
                plan ->
                    plan.pointOfNoReturn()
                        .finish("pay", (key, done) -> new Till.Pay().to(key))
                        .map(Optional::of)));
    App twice = once.migration(Receipt.class, Cents.class, old -> new Receipt(old.amount + 1));
    askOn(once, start("maybe", "s"));

    assertThat(askOn(twice, start("maybe", "s")).body()).asString(UTF_8).contains("{\"amount\":6}");

    byte[] unnumbered = new Catalog(FIRST).storeUndeclared(new Receipt(5)); // As 0.4.0 stored it.
    long hash = new Catalog(once).answerTypes().hashOf(Receipt.class);
    assertThat(new Catalog(twice).keptResults().ofSaga(List.of(Receipt.class), unnumbered, hash))
        .isEqualTo(Json.write(new Receipt(6)));
  }

  /** Its results are of other types than the till's. */
  record Kiosk() {
    record Sum(long amount) {}

    @Exposed
    @Named("pay")
    record Take() implements Command<Kiosk, Sum> {
      @Override
      public Reply<Kiosk, Sum> apply(Kiosk kiosk, Turn<Kiosk> turn) {
        return turn.reply(kiosk, new Sum(5));
      }
    }

    @Exposed
    @Named("wrap")
    record Count() implements Command<Kiosk, Long> {
      @Override
      public Reply<Kiosk, Long> apply(Kiosk kiosk, Turn<Kiosk> turn) {
        return turn.reply(kiosk, 5L);
      }
    }
  }

  private static final App KIOSK = App.named("shop").object("till", new Kiosk());

  @Test
  void aResultWithNoRecordInItHasMissedNoMigration() {
    askOn(KIOSK, call("wrap", "k"));

    assertThat(askOn(MIGRATED, call("wrap", "k")).body()).asString(UTF_8).isEqualTo("5");
  }

  @Test
  void norHasAnyAfterADeployThatAddsNone() {
    askOn(
        KIOSK.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)),
        call("pay", "k"));

    assertThat(askOn(MIGRATED, call("pay", "k")).body())
        .asString(UTF_8)
        .isEqualTo("{\"amount\":5}");
  }

  @Test
  void norAfterOneThatAddsOnlyAnotherRecords() {
    record Note(String text) {}
    askOn(
        KIOSK.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)),
        call("pay", "k"));

    byte[] repeat =
        askOn(MIGRATED.migration(Note.class, String.class, Note::new), call("pay", "k")).body();

    assertThat(repeat).isEqualTo(Json.write(new Receipt(5)));
  }

  @Test
  void norIfTheDeployAddsFourMigrations() {
    record Note(String text) {}
    record Memo(String text) {}
    record Tag(String text) {}
    record Label(String text) {}
    askOn(
        KIOSK.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)),
        call("pay", "k"));
    App next =
        MIGRATED
            .migration(Note.class, String.class, Note::new)
            .migration(Memo.class, String.class, Memo::new)
            .migration(Tag.class, String.class, Tag::new)
            .migration(Label.class, String.class, Label::new);

    byte[] repeat = askOn(next, call("pay", "k")).body();

    OpenBug.expect(
        "The migrations of the first answer's build are not found",
        () -> assertThat(repeat).isEqualTo(Json.write(new Receipt(5))),
        () -> assertThat(repeat).isEqualTo(Json.write(new Receipt(500))));
  }

  @Test
  void aFormerResultIsRefusedRatherThanGoThroughAMigrationThatItsBuildHad() {
    record Cents(long amount) {}
    askOn(
        KIOSK.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)),
        call("pay", "k"));
    App next = MIGRATED.migration(Receipt.class, Cents.class, old -> new Receipt(old.amount));

    assertThat(askOn(next, call("pay", "k")).status()).isEqualTo(410);
  }

  @Test
  void onlyMigrationsThatHaveComeSinceCountAgainstAnOpenResult() {
    record Note(String text) {}
    record Memo(String text) {}
    record Cents(long amount) {}
    App unrelated =
        MIGRATED
            .migration(Note.class, String.class, Memo::new)
            .migration(Note.class, Memo.class, old -> new Note(old.text));
    App related = unrelated.migration(Receipt.class, Cents.class, old -> new Receipt(old.amount));
    byte[] first = askOn(MIGRATED, call("any", "k")).body();

    assertThat(askOn(unrelated, call("any", "k")).body()).isEqualTo(first);
    assertThat(askOn(related, call("any", "k")).status()).isEqualTo(410);
  }

  @Test
  void aRepeatGoesThroughJustTheMigrationThatItHasMissed() {
    record Cents(long amount) {}
    askOn(MIGRATED, call("pay", "k"));
    App next = MIGRATED.migration(Receipt.class, Cents.class, old -> new Receipt(old.amount + 1));

    assertThat(askOn(next, call("pay", "k")).body()).isEqualTo(Json.write(new Receipt(6)));
  }

  @Test
  void oneThatCannotBeSaysThatTheCallWasApplied() {
    Response repeat = repeated(call("wrap", "k"));

    assertThat(repeat.status()).isEqualTo(410);
    assertThat(repeat.body()).asString(UTF_8).contains("was applied", "amount");
  }

  @Test
  void soDoesOneWhoseTypeLeavesTheRecordOpen() {
    record Labelled<T>(String label, T value) {}
    Saga<String, Labelled<Receipt>> saga =
        Saga.of(
            "generic",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish("pay", (key, done) -> new Till.Pay().to(key))
                    .map(paid -> new Labelled<>("a", paid)));
    askOn(FIRST.saga(saga), start("generic", "old"));

    assertThat(askOn(MIGRATED.saga(saga), start("generic", "old")).status()).isEqualTo(410);
    assertThat(askOn(MIGRATED.saga(saga), start("generic", "new")).status()).isEqualTo(200);
    assertThat(repeated(call("any", "old")).status()).isEqualTo(410);
    askOn(MIGRATED, call("any", "new"));
    assertThat(askOn(MIGRATED, call("any", "new")).status()).isEqualTo(200);
  }

  @Test
  void soDoesAnEntryOfAMap() {
    Saga<String, Map.Entry<String, Receipt>> saga =
        Saga.of(
            "entry",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish("pay", (key, done) -> new Till.Pay().to(key))
                    .map(paid -> Map.entry("a", paid)));
    assertThat(askOn(FIRST.saga(saga), start("entry", "old")).status()).isEqualTo(200);

    assertThat(askOn(MIGRATED.saga(saga), start("entry", "old")).status()).isEqualTo(410);
    assertThat(askOn(MIGRATED.saga(saga), start("entry", "new")).status()).isEqualTo(200);
    assertThat(askOn(MIGRATED.saga(saga), start("entry", "new")).status()).isEqualTo(200);
  }

  @Test
  void soIsAnEndedSagasInAStatusAndInAScan() {
    assertThat(repeated(start("list", "old")).body())
        .asString(UTF_8)
        .contains("[{\"amount\":500}]");
    assertThat(repeated(start("one", "old")).body()).asString(UTF_8).contains("{\"amount\":500}");
    Search all = new Search.Sagas("one", "", "", Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(askOn(MIGRATED, new Request.Find(0, all, "", 10)).body())
        .asString(UTF_8)
        .contains("{\"amount\":500}");
    assertThat(askOn(MIGRATED, start("one", "new")).body())
        .asString(UTF_8)
        .contains("{\"amount\":5}");
  }
}
