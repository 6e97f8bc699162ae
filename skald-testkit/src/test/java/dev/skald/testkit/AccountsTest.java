package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A call in doubt is repeated only at the account that may have applied it. */
class AccountsTest {
  record Bank(Function<Attempt, CompletionStage<String>> code) {
    record Post() implements HttpAction<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/pay"), 1)
            .header("X-Token", ((Sole) bank.code).token.get());
      }

      @Override
      public String read(Http.Response answer) {
        if (answer.status() != 200) {
          throw answer.retryLater();
        }
        return "paid";
      }
    }

    record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.code.apply(attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return run(bank, attempt);
      }
    }
  }

  record Sole(Supplier<String> token) implements Function<Attempt, CompletionStage<String>> {
    @Override
    public CompletionStage<String> apply(Attempt attempt) {
      return attempt.then(new Bank.Post());
    }
  }

  private static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            var paid = plan.deadline(Duration.ofDays(1)).step("pay", (in, done) -> new Bank.Pay());
            plan.awaitSignalIf(
                "kept", (in, done) -> in.equals("waits"), String.class, Duration.ofMinutes(1));
            return paid;
          });

  private String input = "";

  /** The credential of each request or blocking call that the bank has had. */
  private final List<String> seen = new ArrayList<>();

  private boolean bankAnswers;
  private String revoked = "";
  private Cluster cluster;

  @ParameterizedTest
  @CsvSource({
    "header, , , old, completed",
    "header, , , new, running",
    "query, , , new, running",
    "user, , , new, running",
    "header, a, a, new, completed",
    "query, a, a, new, completed",
    "user, a, a, new, completed",
    "header, a, b, old, running",
    "header, a, , old, running",
    "header, , a, old, completed",
    "header, , a, new, running",
    "blocking, a, a, new, completed",
    "blocking, a, b, new, running",
    "blocking, a, , old, running"
  })
  void credentialsMayChangeOnlyWhileADeclaredNameStays(
      String way, @Nullable String first, @Nullable String later, String token, String status) {
    sell(shop(first, attempt -> pay(attempt, way, "old")));

    deploy(shop(later, attempt -> pay(attempt, way, token)));

    assertThat(status()).isEqualTo(status);
    if (status.equals("running")) {
      assertThat(seen).isEmpty();
      assertThat(ask(new Request.ListStalled(0, "", 9)).toString()).contains("withAccount");
      deploy(shop(first, attempt -> pay(attempt, way, "old")));
      assertThat(status()).as("after going back").isEqualTo("completed");
    }
  }

  record Direct() {
    record Write() implements Action<Direct, Long> {
      @Override
      public CompletionStage<Long> run(Direct direct, Attempt attempt) {
        return attempt.fetch(() -> 1L << 40).thenCompose(n -> attempt.blockingUnderKey(key -> n));
      }
    }
  }

  record Helped() {
    record Write() implements HttpAction<Helped, String>, ExternalStep<Helped, String> {
      @Override
      public Http.Request request(Helped helped, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/pay"), 1);
      }

      @Override
      public String read(Http.Response answer) {
        return "";
      }

      @Override
      public CompletionStage<?> undo(Helped helped, String result, Attempt attempt) {
        return Helper.erase(attempt);
      }
    }
  }

  interface Helper {
    static CompletionStage<String> erase(Attempt attempt) {
      return attempt.blocking(() -> "");
    }
  }

  static class BaseClient {
    CompletionStage<String> write(Attempt attempt) {
      return attempt.blocking(() -> "");
    }
  }

  static class Client extends BaseClient {}

  record Inherited() {
    record Write() implements Action<Inherited, String> {
      @Override
      public CompletionStage<String> run(Inherited inherited, Attempt attempt) {
        return new Client().write(attempt);
      }
    }
  }

  record Visible() {
    record Look() implements ExternalRead<Visible, String> {
      @Override
      public CompletionStage<String> run(Visible visible, Attempt attempt) {
        return attempt.blocking(() -> "");
      }
    }

    record Write() implements Action<Visible, String> {
      @Override
      public CompletionStage<String> run(Visible visible, Attempt attempt) {
        return attempt.http(Http.post(URI.create("http://bank.test/pay"), 1), answer -> "");
      }
    }
  }

  @Test
  void aServiceWhoseLoginCannotBeSeenMustNameItsAccount() throws NoSuchAlgorithmException {
    Service<?> visible = Service.of("bank", Visible.class, new Visible());
    for (Service<?> hidden :
        List.of(
            Service.of("bank", Direct.class, new Direct()),
            Service.of("bank", Helped.class, new Helped()),
            Service.of("bank", Inherited.class, new Inherited()),
            visible.withTls(SSLContext.getDefault()))) {
      assertThat(missingFrom(hidden)).get().asString().contains("bank", "withAccount");
      assertThat(missingFrom(hidden.withAccount("a"))).isEmpty();
    }
    assertThat(missingFrom(visible)).isEmpty();
  }

  private static Optional<String> missingFrom(Service<?> service) {
    Catalog catalog = new Catalog(App.named("shop").service(service.withKeys(KeyPolicy.STRIPE)));
    return catalog.services().iterator().next().missingDeclaration();
  }

  /** This one's attempt goes through a function, where no check of the build can follow it. */
  @Test
  void blockingCodeWithNoNameShouldNotRepeatACallUnderAnotherLogin() {
    sell(shop(null, attempt -> pay(attempt, "blocking", "old")));

    deploy(shop(null, attempt -> pay(attempt, "blocking", "new")));

    OpenBug.expect(
        "a call in doubt is repeated at another account if its service names none",
        () -> assertThat(seen).isEmpty(),
        () -> assertThat(seen).containsExactly("new"));
  }

  @ParameterizedTest
  @CsvSource({
    "header, a, a, compensated",
    "header, , b, compensated",
    "header, a, b, compensating",
    "blocking, a, b, compensating"
  })
  void anUndoGoesOnlyToTheAccountThatHasItsStep(
      String way, @Nullable String first, String later, String status) {
    bankAnswers = true;
    input = "waits";
    sell(shop(first, attempt -> pay(attempt, way, "old")));

    deploy(shop(later, attempt -> pay(attempt, way, "new")));

    assertThat(status()).isEqualTo(status);
    if (status.equals("compensating")) {
      assertThat(seen).isEmpty();
      assertThat(ask(new Request.ListStalled(0, "", 9)).toString()).contains("another account");
      deploy(shop(first, attempt -> pay(attempt, way, "old")));
      assertThat(status()).as("after going back").isEqualTo("compensated");
    }
  }

  @Test
  void aTokenThatWasTurnedAwayMayBeRenewedWithNoDeclaration() {
    bankAnswers = true;

    sell(shop(null, this::payAndRenew));

    assertThat(seen).containsExactly("expired", "new");
    assertThat(status()).isEqualTo("completed");
  }

  @Test
  void theRenewedTokenIsTheOneThatARepeatMustHave() {
    sell(shop(null, this::payAndRenew));
    assertThat(seen).containsExactly("expired", "new");

    deploy(shop(null, attempt -> pay(attempt, "header", "new")));

    assertThat(seen).containsExactly("new");
    assertThat(status()).isEqualTo("completed");
  }

  @Test
  void aTokenMayNotBeRenewedAfterASendInDoubt() {
    sell(
        shop(
            null,
            attempt ->
                pay(attempt, "header", "old")
                    .exceptionallyCompose(lost -> pay(attempt, "header", "new"))));

    assertThat(seen).containsOnly("old");
  }

  @ParameterizedTest
  @CsvSource({"false, , ", "true, , ", "false, test, live", "true, test, live"})
  void aWrongTokenMayBeMendedByADeploy(
      boolean sole, @Nullable String first, @Nullable String later) {
    sell(shop(first, sole ? sole(() -> "expired") : attempt -> pay(attempt, "header", "expired")));

    deploy(shop(later, sole ? sole(() -> "new") : attempt -> pay(attempt, "header", "new")));

    assertThat(seen).containsExactly("new");
    assertThat(status()).isEqualTo("completed");
  }

  @Test
  void aRequestIdMayVaryWhileTheServiceTurnsEachAway() {
    bankAnswers = true;

    sell(shop(null, sole(() -> (seen.size() < 2 ? "busy" : "id") + seen.size())));

    assertThat(seen).containsExactly("busy0", "busy1", "id2");
  }

  @Test
  void aLaterAttemptMayRenewItsTokenToo() {
    sell(shop(null, attempt -> pay(attempt, "header", "expired")));

    deploy(shop(null, this::payAndRenew));

    assertThat(seen).containsExactly("expired", "new");
    assertThat(status()).isEqualTo("completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTokenThatWasTurnedAwayAfterASendInDoubtIsStillTheOnlyOne(boolean sole) {
    sell(shop(null, sole ? sole(() -> "old") : attempt -> pay(attempt, "header", "old")));
    revoked = "old";
    deploy(shop(null, sole ? sole(() -> "old") : attempt -> pay(attempt, "header", "old")));
    assertThat(seen).contains("old");

    deploy(shop(null, sole ? sole(() -> "new") : attempt -> pay(attempt, "header", "new")));

    assertThat(seen).isEmpty();
    assertThat(status()).isEqualTo("running");
  }

  @Test
  void aTokenThatFollowsA401AndIsInDoubtIsTheOnlyOne() {
    sell(shop(null, sole(() -> seen.isEmpty() ? "expired" : "old")));
    assertThat(seen).contains("old");

    deploy(shop(null, sole(() -> "new")));

    assertThat(seen).isEmpty();
    assertThat(status()).isEqualTo("running");
  }

  @Test
  void aNameThatIsDeclaredWhileTheTokenStaysLetsItChangeLater() {
    sell(shop(null, attempt -> pay(attempt, "header", "old")));
    deploy(shop("a", attempt -> pay(attempt, "header", "old")), false);

    deploy(shop("a", attempt -> pay(attempt, "header", "new")));

    assertThat(status()).isEqualTo("completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMixOfAnswersAndCrashesTakesACallInDoubtToAnotherToken(boolean sole) {
    Random random = new Random(1);
    Supplier<String> token = () -> "t" + random.nextInt(3);
    Function<Attempt, CompletionStage<String>> renewing =
        attempt ->
            pay(attempt, "header", token.get())
                .exceptionallyCompose(failure -> pay(attempt, "header", token.get()));
    cluster =
        new Cluster(
            shop(null, sole ? sole(token) : renewing),
            new Layout(3, 1, 1, Settings.DEFAULT),
            1,
            null);
    Map<String, Set<String>> sinceDoubt = new HashMap<>();
    cluster
        .outside()
        .serve(
            "bank.test",
            sent -> {
              FakeRequest request = new FakeRequest(sent);
              String key = request.header("Idempotency-Key").orElseThrow();
              int status = List.of(401, 401, 403, 429, 400, 503).get(random.nextInt(6));
              boolean lost = random.nextInt(8) == 0;
              if (lost || status == 503 || sinceDoubt.containsKey(key)) {
                sinceDoubt
                    .computeIfAbsent(key, unused -> new HashSet<>())
                    .add(request.header("X-Token").orElseThrow());
              }
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              if (!lost) {
                cluster
                    .time()
                    .afterMillis(
                        random.nextInt(500), () -> answer.complete(FakeResponse.status(status)));
              }
              return answer;
            });

    for (int round = 0; round < 20; round++) {
      assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
      for (int sale = 0; sale < 5; sale++) {
        ask(Request.start("sale", round + "-" + sale, Json.write(input), 0));
      }
      cluster.time().runFor(random.nextInt(40_000));
      Node node = cluster.node(random.nextInt(3));
      node.losePower();
      cluster.time().runFor(random.nextInt(5000));
      node.start();
    }

    assertThat(sinceDoubt.values()).hasSizeGreaterThan(20).allMatch(tokens -> tokens.size() == 1);
  }

  /** Pays by an {@link HttpAction}, which can renew a token only in its next attempt. */
  private static Function<Attempt, CompletionStage<String>> sole(Supplier<String> token) {
    return new Sole(token);
  }

  private CompletionStage<String> payAndRenew(Attempt attempt) {
    return pay(attempt, "header", "expired")
        .exceptionallyCompose(turnedAway -> pay(attempt, "header", "new"));
  }

  private CompletionStage<String> pay(Attempt attempt, String way, String token) {
    if (way.equals("blocking")) {
      return attempt.blocking(() -> String.valueOf(take(token).status()));
    }
    String uri =
        switch (way) {
          case "query" -> "http://bank.test/pay?api_key=" + token;
          case "user" -> "http://" + token + "@bank.test/pay";
          default -> "http://bank.test/pay";
        };
    Http.Request request = Http.post(URI.create(uri), 1);
    return attempt.http(
        way.equals("header") ? request.header("X-Token", token) : request,
        answer -> {
          if (answer.status() != 200) {
            throw answer.retryLater();
          }
          return "paid";
        });
  }

  private Http.Response take(String token) throws IOException {
    seen.add(token);
    if (token.equals("expired") || token.equals(revoked)) {
      return FakeResponse.status(401);
    } else if (token.startsWith("busy")) {
      return FakeResponse.status(429);
    } else if (!bankAnswers) {
      throw new IOException("no answer");
    }
    return FakeResponse.status(200);
  }

  private static App shop(
      @Nullable String account, Function<Attempt, CompletionStage<String>> code) {
    Service<Bank> bank = Service.of("bank", Bank.class, new Bank(code));
    bank = account == null ? bank : bank.withAccount(account);
    return App.named("shop").saga(SALE).service(bank.withKeys(KeyPolicy.STRIPE));
  }

  private void sell(App build) {
    cluster = new Cluster(build, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    cluster
        .outside()
        .serve(
            "bank.test",
            request -> {
              try {
                String token = new FakeRequest(request).header("X-Token").orElse("elsewhere");
                return CompletableFuture.completedFuture(take(token));
              } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
              }
            });
    cluster.time().runFor(10_000);
    ask(Request.start("sale", "s", Json.write(input), 0));
    cluster.time().runFor(5000);
    assertThat(seen).isNotEmpty();
  }

  private void deploy(App build) {
    deploy(build, true);
  }

  private void deploy(App build, boolean answered) {
    Node node = cluster.node(0);
    node.crash();
    node.install(build);
    seen.clear();
    bankAnswers = answered;
    node.start();
    cluster.time().runFor(120_000);
  }

  private String status() {
    return ask(Request.inspect("sale", "s")).path("status").asString();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
