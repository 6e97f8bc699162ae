package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.FirstAnswers;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.Observer;
import dev.skald.core.request.Response;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Results from before format 5 have no classes, and those from before format 4 no type hash. */
class OldResultsTest {
  record Receipt(long amount, List<String> notes) {
    @JsonProperty
    boolean free() {
      return amount == 0;
    }
  }

  record Euros(long amount, List<String> notes) {}

  record Price(long euros) {}

  record Till() {
    record Pay() implements Command<Till, Receipt> {
      @Override
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt(5, List.of()));
      }
    }
  }

  private static final String FIELDS = "\"amount\":5,\"notes\":[]";
  private static final String FIVE = "{" + FIELDS + "}";
  private static final String DERIVED = "{" + FIELDS + ",\"free\":false}";
  private static final Address SALE = new Address("sale", "s");
  private static final App SHOP =
      App.named("shop")
          .object("till", new Till())
          .saga(
              Saga.<String, Receipt>of(
                      "sale",
                      String.class,
                      plan ->
                          plan.pointOfNoReturn()
                              .finish("pay", (key, done) -> new Till.Pay().to(key)))
                  .returning(Receipt.class));
  private static final App RENAMED =
      SHOP.migration(Receipt.class, Price.class, old -> new Receipt(100 * old.euros, List.of()));
  private static final App RESCALED = rescaled(SHOP);

  private static App rescaled(App app) {
    return app.migration(
        Receipt.class, Euros.class, old -> new Receipt(100 * old.amount, old.notes));
  }

  @Test
  void aCallsResultThatMayBeInEitherFormIsRefused() {
    assertThat(repeat(RESCALED, FIVE)).isEqualTo("410");
    assertThat(repeat(RESCALED, DERIVED)).isEqualTo("410");
    assertThat(repeat(RESCALED, "{}")).isEqualTo("410");
    assertThat(repeat(RESCALED, "{" + FIELDS + ",\"removed\":1}")).isEqualTo("410");
    assertThat(repeat(RENAMED, "{\"euros\":5}")).isEqualTo("410");
    assertThat(repeat(RENAMED, FIVE)).as("fields prove nothing").isEqualTo("410");
  }

  @Test
  void oneThatHoldsNoMigratedRecordIsGivenAsItIs() {
    assertThat(repeat(SHOP, FIVE)).isEqualTo(FIVE);
  }

  /** Only what clients saw was kept, and that may be masked. */
  @Test
  void aSagasResultIsNeverMigrated() {
    String counted = "{\"@version\":1," + FIELDS + "}";

    assertThat(outcome(RESCALED, counted)).isEqualTo("410");
    assertThat(outcome(rescaled(RENAMED), counted)).isEqualTo("410");
    assertThat(outcome(SHOP, FIVE)).isEqualTo(FIVE);
  }

  @Test
  void oneThatIsDeclaredMeetsOnlyTheMigrationsOfItsOwnType() {
    App unrelated = SHOP.migration(Price.class, Euros.class, old -> new Price(old.amount));

    assertThat(outcome(unrelated, FIVE)).isEqualTo(FIVE);
    assertThat(repeat(unrelated, FIVE)).isEqualTo(FIVE);
  }

  /** As in a row that 0.4.0 has rewritten. */
  @Test
  void andIsRefusedIfItHasNone() {
    assertThat(outcome(RESCALED, FIVE)).isEqualTo("410");
    assertThat(outcome(RENAMED, FIVE)).isEqualTo("410");
  }

  @Test
  void soIsOneWhoseRowNamesNoPlan() {
    assertThat(outcome(RESCALED, FIVE, 0)).isEqualTo("410");
    assertThat(outcome(SHOP, FIVE, 0)).isEqualTo(FIVE);
  }

  @Test
  void orAPlanThatIsGone() {
    assertThat(outcome(RESCALED, FIVE, 7)).isEqualTo("410");
    assertThat(outcome(rescaled(RENAMED), "{\"@version\":1," + FIELDS + "}", 7)).isEqualTo("410");
    assertThat(outcome(SHOP, FIVE, 7)).isEqualTo(FIVE);
  }

  record Card(String picture, String number) {
    @Override
    @SuppressWarnings("unused") // Jackson calls it.
    public String number() {
      return "****";
    }
  }

  /** Format 4 kept only the stored form of a large result that a callback also got. */
  @Test
  void aLargeResultOfFormat4IsShownOnlyThroughItsDeclaredClass() {
    Card card = new Card("x".repeat(600_000), "4111");
    Saga<String, Card> issue = sagaOf(card);

    assertThat(ofFormat4(App.named("bank").saga(issue), card, 0))
        .startsWith("410")
        .contains("returning")
        .doesNotContain("4111");
    assertThat(ofFormat4(App.named("bank").saga(issue.returning(Card.class)), card, 0))
        .endsWith("\"number\":\"****\"}");
    assertThat(ofFormat4(App.named("bank"), card.picture, 0)).hasSize(600_002);
  }

  /** Its clients' form may have been large, by code that has gone since. */
  @Test
  void soIsASmallOne() {
    Card card = new Card("", "4111");
    App declared = App.named("bank").saga(sagaOf(card).returning(Card.class));

    assertThat(ofFormat4(App.named("bank"), card, 0)).startsWith("410").doesNotContain("4111");
    assertThat(ofFormat4(declared, card, 0)).endsWith("\"number\":\"****\"}");
  }

  @Test
  void anOpenClassDoesNotSayWhatItsPartsHide() {
    record Envelope(Object card) {}
    record Typed(Card card) {}
    App app = App.named("bank").saga(sagaOf(new Envelope("")).returning(Envelope.class));

    assertThat(ofFormat4(app, new Typed(new Card("x".repeat(600_000), "4111")), 0))
        .startsWith("410")
        .doesNotContain("4111");
  }

  @Test
  void anUndeclaredResultOfFormat4MeetsEveryMigration() {
    App app = App.named("shop").saga(sagaOf("")).migration(Price.class, Euros.class, old -> null);

    assertThat(ofFormat4(app, new Card("a", "1"), 0)).startsWith("410");
    assertThat(ofFormat4(app, List.of(new Card("a", "1")), 0)).startsWith("410");
    assertThat(ofFormat4(app, "{a}", 0)).isEqualTo("\"{a}\"");
  }

  @Test
  void aResultThatWasAnOptionalIsNotMigratedTwice() {
    record Cents(long amount) {}
    record Sum(long amount) {}
    App once =
        App.named("shop")
            .saga(sagaOf(new Cents(0)).returning(Cents.class))
            .migration(Cents.class, Sum.class, old -> new Sum(100 * old.amount));
    App twice = once.migration(Cents.class, Sum.class, old -> new Cents(old.amount + 1));
    long hash = new Catalog(once).answerTypes().hashOf(Cents.class);

    assertThat(ofFormat4(twice, Optional.of(new Cents(500)), hash)).startsWith("410");
    assertThat(ofFormat4(twice, new Sum(5), 0)).isEqualTo("{\"amount\":501}");
  }

  private static <R> Saga<String, R> sagaOf(R result) {
    return Saga.of(
        "sale",
        String.class,
        plan -> plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1)).map(go -> result));
  }

  private static String ofFormat4(App app, Object result, long hash) {
    byte[] stored = new Catalog(App.named("old")).storeUndeclared(result);
    try {
      return text(answersOf(app).ofSaga(SALE, 1, stored, List.of(), hash));
    } catch (Failure failure) {
      return failure.toResponse().status() + " " + failure.reason();
    }
  }

  private static String repeat(App app, String json) {
    FirstAnswers answers = answersOf(app);
    Handler pay = requireNonNull(answers.context().catalog.object("till")).handler("pay");
    try {
      return text(answers.ofCall(requireNonNull(pay), Response.ok(json.getBytes(UTF_8)), 0));
    } catch (Failure failure) {
      return text(failure.toResponse());
    }
  }

  private static String outcome(App app, String json) {
    return outcome(app, json, 1);
  }

  /** Of a saga whose row has since been written again. Only format 3 names its plan's version. */
  private static String outcome(App app, String json, int version) {
    Output row = new Output(128).i64(Long.MAX_VALUE).u8(3).i64(11).varint(0);
    row.string("").string("").string(json).varint(0);
    row.varint(1000).varint(10).bool(false).i64(21).varint(version);
    SagaRow old = SagaRow.read(SALE, new Input(row.toBytes()));
    old.writeTo(row.clear());
    EndedSaga saga = (EndedSaga) SagaRow.read(SALE, new Input(row.toBytes()));
    SagaResult result = saga.result;
    try {
      return text(
          answersOf(app)
              .ofSaga(SALE, saga.version, result.stored(), result.classes(), result.typeHash()));
    } catch (Failure failure) {
      return text(failure.toResponse());
    }
  }

  private static String text(Response answer) {
    return answer.status() == 200 ? new String(answer.body(), UTF_8) : "" + answer.status();
  }

  private static FirstAnswers answersOf(App app) {
    return new FirstAnswers(
        new TurnContext(
            new LoneShard(Topology.even(1, 1).shards().getFirst()).replica(),
            new Catalog(app),
            () -> Agreement.INITIAL,
            new SlowCode(),
            Observer.NONE,
            new Counters()));
  }
}
