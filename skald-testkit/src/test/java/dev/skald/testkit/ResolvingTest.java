package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.SecondLook;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What an operator may record of a stalled call, and what follows from it. */
class ResolvingTest {
  private static final Address SALE = new Address("sale", "s");
  private static final Duration LIFETIME = Duration.ofMinutes(10);
  private static final String HANDS_OVER = "the next charge hands over";

  record Receipt(String id, long cents) {}

  /** It notes each attempt's key, and fails it, unless the keys hold {@link #HANDS_OVER}. */
  record Bank(List<String> keys) {
    record Charge() implements ExternalStep<Bank, Receipt> {
      @Override
      public CompletionStage<Receipt> run(Bank bank, Attempt attempt) {
        if (bank.keys.remove(HANDS_OVER)) {
          return attempt.then(new Capture());
        }
        bank.keys.add(attempt.idempotencyKey());
        return CompletableFuture.failedStage(new IOException("no answer"));
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Receipt receipt, Attempt attempt) {
        return run(bank, attempt);
      }
    }

    record Capture() implements Action<Bank, Receipt> {
      @Override
      public CompletionStage<Receipt> run(Bank bank, Attempt attempt) {
        return CompletableFuture.failedStage(new IOException("no answer"));
      }
    }
  }

  record Sale() {}

  private final List<String> keys = new ArrayList<>();
  private Cluster cluster;

  @Test
  void aRepeatKeepsTheKeyAndOnlyANewKeyChangesIt() {
    String first = stall(KeyPolicy.DEFAULT.withoutLateEffects());
    keys.clear();
    assertThat(resolve("repeat").status()).isEqualTo(200);
    assertThat(keys).containsOnly(first);

    assertThat(resolve(Map.of("applied", false, "newKey", true)).status()).isEqualTo(409);
    assertThat(resolve("newKey").status()).isEqualTo(200);
    assertThat(keys.getLast()).isNotEqualTo(first).isEqualTo(call());
  }

  @Test
  void aCallInDoubtGetsNoNewKeyAtAServiceThatHasDeclaredNothing() {
    String key = stall(KeyPolicy.DEFAULT);

    assertThat(choices()).containsExactly("applied", "notApplied", "repeat");
    assertThat(resolve("newKey").body()).asString(UTF_8).contains("may yet apply");
    assertThat(keys).containsOnly(key);
  }

  @Test
  void aFindingThatAnAttemptMayHaveOvertakenIsNotRecorded() {
    stall(KeyPolicy.DEFAULT);
    Request notApplied = finding(Map.of("applied", false));
    Response stopped = ask(notApplied);
    assertThat(stopped.body()).asString(UTF_8).contains("look the key up again");
    assertThat(ProblemDocument.describes(Json.tree(stopped.body()), 409)).isTrue();
    assertThat(ask(notApplied).status()).as("a copy").isEqualTo(409);
    ask(new Request.Retry(SALE));
    stopped = ask(SecondLook.confirming(notApplied, stopped));
    assertThat(stopped.status()).as("after one more attempt").isEqualTo(409);

    keys.clear();
    pass(Duration.ofMinutes(5));
    assertThat(keys).isEmpty();
    assertThat(ask(SecondLook.confirming(notApplied, stopped)).status()).isEqualTo(200);
  }

  @Test
  void aFindingAboutOneActionIsNotRecordedForTheNext() {
    stall(KeyPolicy.DEFAULT);
    Map<String, ?> applied =
        Map.of(
            "applied",
            true,
            "result",
            new Receipt("r", 5),
            "handOvers",
            described().path("handOvers"));
    keys.add(HANDS_OVER);
    ask(new Request.Retry(SALE));
    pass(Duration.ofMinutes(1));

    assertThat(resolve(applied).body()).asString(UTF_8).contains("gone on to another action");
    assertThat(described().path("handOvers").asInt()).isEqualTo(1);
    assertThat(resolve(Map.of("applied", true, "result", new Receipt("r", 5), "handOvers", 1)))
        .extracting(Response::status)
        .isEqualTo(200);
  }

  /** The command sends no count of hand-overs. */
  @ParameterizedTest
  @ValueSource(strings = {"repeat", "newKey", "undone"})
  void aSecondLookAtOneActionDoesNotHoldForTheNext(String flag) {
    stall(KeyPolicy.DEFAULT);
    Response stopped = ask(finding(Map.of("applied", false)));
    keys.add(HANDS_OVER);
    ask(new Request.Retry(SALE));
    pass(Duration.ofMinutes(1));
    assertThat(described().path("handOvers").asInt()).isEqualTo(1);

    for (boolean given : new boolean[] {false, true}) {
      Request stale = finding(Map.of("applied", false, flag, given));
      assertThat(ask(SecondLook.confirming(stale, stopped)).status()).isEqualTo(409);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatHasStoppedByItselfNeedsASecondLookToo(boolean repeat) {
    stall(KeyPolicy.DEFAULT);
    Request notApplied = finding(Map.of("applied", false, "repeat", repeat));
    pass(LIFETIME);

    Response stopped = ask(notApplied);
    assertThat(stopped.status()).isEqualTo(409);
    assertThat(stalled().toString()).contains("forget its key");
    assertThat(ask(SecondLook.confirming(notApplied, stopped)).status()).isEqualTo(200);
  }

  @Test
  void aRepeatGivesAKeyThatTheServiceMayRememberNoMoreTime() {
    stall(KeyPolicy.DEFAULT);
    pass(Duration.ofMinutes(7));
    resolve("repeat");
    pass(Duration.ofMinutes(2));

    assertThat(stalled().toString()).contains("forget its key");
  }

  /** The service may still have the key, and forget it between two attempts. */
  @Test
  void aRepeatGivesACallWhoseKeyHadGrownTooOldOneAttempt() {
    String key = stall(KeyPolicy.DEFAULT);
    pass(LIFETIME);
    keys.clear();
    resolve("repeat");

    assertThat(keys).containsExactly(key);
    assertThat(stalled().toString()).contains("forget its key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeat", "newKey"})
  void aServiceWithLateEffectsNeverGetsAKeyThatIsNewToIt(String again) {
    String key = stall(KeyPolicy.STRIPE);
    assertThat(choices()).containsExactly("applied", "notApplied");
    assertThat(resolve(again).status()).isEqualTo(409);
    assertThat(keys).containsOnly(key);

    pass(LIFETIME);
    keys.clear();
    assertThat(resolve(again).body()).asString(UTF_8).contains("may yet apply");
    assertThat(keys).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeat", "newKey"})
  void aStepOfASagaThatIsBeingUndoneIsNotMadeAgain(String again) {
    stall(KeyPolicy.DEFAULT.withoutLateEffects());
    assertThat(choices()).containsExactly("applied", "notApplied", "repeat", "newKey");
    ask(new Request.Cancel(SALE, "", true));

    assertThat(choices()).containsExactly("applied", "notApplied");
    assertThat(resolve(again).body()).asString(UTF_8).contains("being undone");
    assertThat(call()).isNotEmpty();
  }

  @Test
  void theResultThatACallNeedsIsDescribedAndItsUndoNeedsNone() {
    String key = stall(KeyPolicy.DEFAULT.withoutLateEffects());
    assertThat(described().path("result").toString())
        .isEqualTo(
            "{\"type\":\"Receipt\","
                + "\"returnedBy\":\"dev.skald.testkit.ResolvingTest.Bank.Charge\","
                + "\"example\":{\"id\":\"a\",\"cents\":1}}");
    assertThat(resolve(Map.of("applied", true)).body())
        .asString(UTF_8)
        .contains("in the form", "cents");

    ask(new Request.Cancel(SALE, "", true));
    resolve(Map.of("applied", true, "result", new Receipt("r", 5)));

    assertThat(described().has("result")).isFalse();
    assertThat(choices()).containsExactly("applied", "repeat", "newKey");
    assertThat(Json.tree(ask(new Request.Journal(SALE, "", 0)).body()).path("entries"))
        .filteredOn(entry -> entry.path("outcome").asString().equals("resolved"))
        .map(entry -> entry.path("key").asString() + ": " + entry.path("reason").asString())
        .containsExactly(key + ": its call was applied");
  }

  /** Gives the key of the charge, once that is listed. */
  private String stall(KeyPolicy policy) {
    Saga<Sale, Receipt> sale =
        Saga.of(
            "sale",
            Sale.class,
            plan ->
                plan.deadline(Duration.ofDays(1))
                    .step("charge", (input, done) -> new Bank.Charge()));
    Service<Bank> bank =
        Service.of("bank", Bank.class, new Bank(keys)).withKeys(policy.withLifetime(LIFETIME));
    cluster =
        new Cluster(
            App.named("shop").saga(sale).service(bank),
            new Layout(1, 1, 1, Settings.DEFAULT),
            1,
            null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(new Request.Start(SALE, Json.write(new Sale()), 0, "", ""));
    return call();
  }

  private JsonNode stalled() {
    return Json.tree(ask(new Request.StalledCalls(SALE, "", 0)).body()).path("stalled");
  }

  private String call() {
    return stalled().at("/0/call").asString("");
  }

  private JsonNode described() {
    return Json.tree(ask(new Request.Choices(SALE, call())).body());
  }

  private List<String> choices() {
    return described().path("choices").valueStream().map(JsonNode::asString).toList();
  }

  private Response resolve(String again) {
    return SecondLook.resolve(this::ask, finding(Map.of("applied", false, again, true)));
  }

  private Response resolve(Map<String, ?> finding) {
    return ask(finding(finding));
  }

  private Request finding(Map<String, ?> body) {
    return new Request.Resolve(SALE, call(), Json.write(body));
  }

  private Response ask(Request request) {
    Response answer = cluster.ask(cluster.node(0), request);
    pass(Duration.ofSeconds(3));
    return answer;
  }

  private void pass(Duration time) {
    cluster.time().runFor(time.toMillis());
  }
}
