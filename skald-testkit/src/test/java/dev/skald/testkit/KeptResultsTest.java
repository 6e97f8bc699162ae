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
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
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
          .saga(mapped("declared", paid -> paid).returning(Receipt.class));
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
    return Request.invoke("till", "a", handler, Json.write(Map.of()), key);
  }

  private static Request start(String type, String id) {
    return Request.start(type, id, Json.write("a"), 5000);
  }

  @Test
  void aRepeatAfterAMigrationOfItsResultGets410WithTheFirstAnswer() {
    for (String handler : List.of("pay", "many", "wrap")) {
      Response repeat = repeated(call(handler, handler));

      assertThat(repeat.status()).isEqualTo(410);
      assertThat(Json.tree(repeat.body()).path("detail").asString())
          .contains("was applied", "{\"amount\":5}");
    }
  }

  @Test
  void aRepeatGetsTheFirstAnswerWhileItsTypeGainsNoMigration() {
    record Cents(long amount) {}
    Response first = askOn(MIGRATED, call("pay", "k"));

    Response repeat = askOn(withFourMore(MIGRATED), call("pay", "k"));

    assertThat(repeat.body()).isEqualTo(first.body());
    assertThat(repeat.typeHash()).isEqualTo(first.typeHash());
    App next = MIGRATED.migration(Receipt.class, Cents.class, old -> new Receipt(old.amount + 1));
    assertThat(askOn(next, call("pay", "k")).status()).isEqualTo(410);
  }

  private static App withFourMore(App app) {
    record Note(String text) {}
    record Memo(String text) {}
    record Tag(String text) {}
    record Label(String text) {}
    return app.migration(Note.class, String.class, Note::new)
        .migration(Memo.class, String.class, Memo::new)
        .migration(Tag.class, String.class, Tag::new)
        .migration(Label.class, String.class, Label::new);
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
  }

  private static final App KIOSK = App.named("shop").object("till", new Kiosk());

  @Test
  void aHandlerThatGainsAMigratedResultNeverConvertsItsFormerOne() {
    askOn(
        KIOSK.migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)),
        call("pay", "k"));

    assertThat(askOn(MIGRATED, call("pay", "k")).body()).isEqualTo(Json.write(new Receipt(5)));
    assertThat(askOn(withFourMore(MIGRATED), call("pay", "k")).status()).isEqualTo(410);
  }

  record Loose() {
    @Exposed
    record Any() implements Command<Loose, Map<String, Object>> {
      @Override
      public Reply<Loose, Map<String, Object>> apply(Loose loose, Turn<Loose> turn) {
        return turn.reply(loose, Map.of("a", new Receipt(5)));
      }
    }
  }

  @Test
  void anOpenResultIsRepeatedUntilAnyNewMigration() {
    record Bag(Object item) {}
    Saga<String, Bag> bag = mapped("bag", Bag::new).returning(Bag.class);
    App loose = MIGRATED.object("loose", new Loose()).saga(bag);
    List<Request> requests =
        List.of(Request.invoke("loose", "a", "any", Json.write(Map.of()), "k"), start("bag", "b"));

    for (Request request : requests) {
      Response first = askOn(loose, request);

      assertThat(first.status()).isEqualTo(200);
      assertThat(askOn(loose.object("kiosk", new Kiosk()), request).body()).isEqualTo(first.body());
    }
    for (Request request : requests) {
      Response late = askOn(withFourMore(loose), request);

      assertThat(late.status()).isEqualTo(410);
      assertThat(Json.tree(late.body()).path("detail").asString()).contains("{\"amount\":5}");
    }
  }

  private static <R> Saga<String, R> mapped(String name, Function<Receipt, R> result) {
    return Saga.of(
        name,
        String.class,
        plan ->
            plan.pointOfNoReturn()
                .finish("pay", (key, done) -> new Till.Pay().to(key))
                .map(result));
  }

  @Test
  void aSagasResultThatHoldsAMigratedRecordGets410() {
    record Labelled<T>(String label, T value) {}
    List<Saga<String, ?>> sagas =
        List.of(
            mapped("list", List::of),
            mapped("map", paid -> Map.of("amount", paid)),
            mapped("nested", Wrapped::new),
            mapped("generic", paid -> new Labelled<>("a", paid)),
            mapped("entry", paid -> Map.entry("a", paid)));
    for (Saga<String, ?> saga : sagas) {
      assertThat(askOn(FIRST.saga(saga), start(saga.name(), "old")).status()).isEqualTo(200);

      Response late = askOn(MIGRATED.saga(saga), start(saga.name(), "old"));

      assertThat(late.status()).as(saga.name()).isEqualTo(410);
      assertThat(late.body()).asString(UTF_8).contains("the saga completed", "amount");
      assertThat(askOn(MIGRATED.saga(saga), start(saga.name(), "new")).status()).isEqualTo(200);
    }
  }

  @Test
  void itIsGivenAsItWasAfterOtherRecordsMigrations() {
    for (Saga<String, ?> saga :
        List.of(mapped("list", List::of), mapped("text", paid -> "{" + paid.amount))) {
      byte[] first = askOn(MIGRATED.saga(saga), start(saga.name(), "s")).body();

      assertThat(askOn(withFourMore(MIGRATED).saga(saga), start(saga.name(), "s")).body())
          .isEqualTo(first);
    }
  }

  @Test
  void aSagasResultThatIsOneRecordIsMigratedInAStatusAndInAScan() {
    for (Saga<String, ?> saga :
        List.of(mapped("one", paid -> paid), mapped("maybe", Optional::of))) {
      askOn(FIRST.saga(saga), start(saga.name(), "old"));
      assertThat(askOn(MIGRATED.saga(saga), start(saga.name(), "old")).body())
          .asString(UTF_8)
          .contains("{\"amount\":500}");
    }
    assertThat(repeated(start("declared", "old")).body())
        .asString(UTF_8)
        .contains("{\"amount\":500}");
    Search all = new Search.Sagas("declared", "", "", Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(askOn(MIGRATED, new Request.Find(0, all, "", 10)).body())
        .asString(UTF_8)
        .contains("{\"amount\":500}");
    assertThat(askOn(MIGRATED, start("declared", "new")).body())
        .asString(UTF_8)
        .contains("{\"amount\":5}");
  }

  @Test
  void itIsMigratedFromWhatWasStoredAndNotFromAMask() {
    record Masked(long amount) {
      @Override
      @SuppressWarnings("unused") // Jackson calls it.
      public long amount() {
        return 0;
      }
    }
    record Cents(long amount) {}
    askOn(FIRST.saga(mapped("sale", paid -> new Masked(paid.amount))), start("sale", "s"));
    App next =
        FIRST
            .saga(mapped("sale", paid -> new Cents(0)).returning(Cents.class))
            .migration(Cents.class, Masked.class, old -> new Cents(100 * old.amount));

    assertThat(askOn(next, start("sale", "s")).body()).asString(UTF_8).contains("\"amount\":500");
  }

  @Test
  void aResultOfAnotherClassThanIsNowDeclaredIsNotMigrated() {
    askOn(FIRST.saga(mapped("sale", paid -> new Kiosk.Sum(5))), start("sale", "s"));
    App next = MIGRATED.saga(mapped("sale", paid -> paid).returning(Receipt.class));

    assertThat(askOn(next, start("sale", "s")).status()).isEqualTo(410);
  }
}
