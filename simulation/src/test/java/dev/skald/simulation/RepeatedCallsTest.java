package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Operator;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.SecondLook;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a service is sent when a call is repeated, and which of its answers settle the call. */
class RepeatedCallsTest {
  private static final URI CHARGES = URI.create("http://bank.test/charges");
  private static final URI REFUNDS = URI.create("http://bank.test/refunds");
  private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  /** Its fields are the application's code, so changing one is a deploy. */
  static final class Bank {
    Function<Attempt, Http.Request> request = attempt -> Http.post(CHARGES, Map.of("amount", 5));
    BiFunction<Bank, Attempt, CompletionStage<String>> run =
        (bank, attempt) -> attempt.http(bank.request.apply(attempt), Bank::read);

    record Charge(Duration timeout) implements ExternalStep<Bank, String> {
      @Override
      public Retry retry(Retry usual) {
        return usual.withTimeout(timeout);
      }

      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.run.apply(bank, attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        return attempt.http(Http.post(REFUNDS, id), Bank::read);
      }
    }

    record HttpCharge() implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return bank.request.apply(attempt);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        return Bank.read(answer);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        return attempt.http(Http.post(REFUNDS, id), Bank::read);
      }
    }

    record Notify(int mostAttempts) implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.run.apply(bank, attempt);
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(mostAttempts);
      }
    }

    static String read(Http.Response answer) throws Refusal {
      return switch (answer.status()) {
        case 200 -> "done";
        case 400 -> throw new Refusal("bad request");
        case 402 -> throw Refusal.keyChecked("declined");
        default -> throw answer.retryLater();
      };
    }
  }

  record Clerk(List<String> heard) {
    @Exposed
    record Tell(int mostAttempts, boolean listens) implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        if (listens) {
          turn.call(new Bank.Notify(mostAttempts), new Told());
        } else {
          turn.call(new Bank.Notify(mostAttempts));
        }
        return clerk;
      }
    }

    @Exposed
    record TellMany(int count) implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        for (int i = 0; i < count; i++) {
          turn.call(new Bank.Notify(1));
        }
        return clerk;
      }
    }

    @Exposed
    record Dawdle() implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        Hang.returnLate();
        return clerk;
      }
    }

    @Exposed
    record Freeze() implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        Hang.thisTurn();
        return clerk;
      }
    }

    record Told() implements Callback<Clerk, String> {
      @Override
      public Clerk apply(Clerk clerk, Outcome<String> outcome, Turn<Clerk> turn) {
        return clerk.hear(outcome.toString());
      }

      @Override
      public Clerk unknown(Clerk clerk, String reason, Turn<Clerk> turn) {
        return clerk.hear(reason);
      }
    }

    private Clerk hear(String news) {
      List<String> more = new ArrayList<>(heard);
      more.add(news);
      return new Clerk(more);
    }
  }

  record Sale(boolean declarative, Duration timeout) {}

  /** It is undone unless it is confirmed within a minute. */
  private static final Saga<Sale, String> SALE =
      Saga.of(
          "sale",
          Sale.class,
          plan -> {
            var charge =
                plan.step(
                    "charge",
                    (sale, done) ->
                        sale.declarative ? new Bank.HttpCharge() : new Bank.Charge(sale.timeout));
            plan.awaitSignal("confirm", Boolean.class, Duration.ofMinutes(1));
            return charge;
          });

  // Answers that are no status.
  private static final int LOST = -1;
  private static final int SILENT = -2;
  private static final int UNREACHABLE = -3;
  private static final int SLOW_500 = -4;
  private static final int SLOW_200 = -5;

  private final Bank bank = new Bank();
  private final Cluster cluster =
      new Cluster(shop().service(bankService()), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
  private final Client client = new Client(cluster);
  private final List<FakeRequest> seen = new ArrayList<>();

  /** The bank's answers in turn. It keeps giving the last. */
  private final List<Integer> script = new ArrayList<>();

  private Duration timeout = Retry.DEFAULT.timeout();

  private static App shop() {
    return App.named("shop").object("clerk", new Clerk(List.of())).saga(SALE);
  }

  private Service<Bank> bankService() {
    return Service.of("bank", Bank.class, bank)
        .withKeyLifetime(Duration.ofHours(3))
        .withAccount("shop");
  }

  private void restartOn(App build) {
    for (Node node : cluster.nodes()) {
      node.crash();
      node.install(build);
    }
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 10_000);
  }

  @BeforeEach
  void open() {
    cluster.outside().serve("bank.test", this::answer);
    cluster.time().runUntil(cluster::healthy, 10_000);
  }

  private CompletionStage<Http.Response> answer(Http.Request request) {
    int answer = script.size() > 1 ? script.removeFirst() : script.getFirst();
    if (answer == UNREACHABLE) {
      return CompletableFuture.failedFuture(new ConnectException());
    }
    seen.add(new FakeRequest(request));
    return switch (answer) {
      case LOST -> CompletableFuture.failedFuture(new IOException("reset"));
      case SILENT -> new CompletableFuture<>();
      case SLOW_500, SLOW_200 -> {
        CompletableFuture<Http.Response> later = new CompletableFuture<>();
        Http.Response response = FakeResponse.status(answer == SLOW_200 ? 200 : 500);
        cluster.time().afterMillis(6000, () -> later.complete(response));
        yield later;
      }
      default -> CompletableFuture.completedFuture(FakeResponse.status(answer));
    };
  }

  @Test
  void aRepeatAfterACrashAndADeploySendsTheFirstRequestWithFreshCredentials() {
    bank.request =
        attempt -> Http.post(CHARGES, Map.of("amount", 5)).header("Authorization", "secret-1");
    answers(SILENT, 200);
    sell(true);
    cluster.time().runUntil(() -> !seen.isEmpty(), 1000);
    cluster.nodes().forEach(Node::losePower);
    bank.request =
        attempt ->
            new Http.Request(
                "PUT",
                CHARGES.resolve("/v2?token=secret-2"),
                Map.of("Authorization", "secret-2", "Attempt", "" + attempt.number()),
                Map.of("amount", 5, "currency", "EUR"));
    cluster.nodes().forEach(Node::start);
    pass(5);

    assertThat(seen).hasSize(2);
    FakeRequest repeat = seen.getLast();
    assertThat(repeat.method()).isEqualTo("POST");
    assertThat(repeat.sent().uri()).hasToString(CHARGES + "?token=secret-2");
    assertThat(repeat.body()).asString(UTF_8).isEqualTo("{\"amount\":5}");
    assertThat(repeat.header("Authorization")).contains("secret-2");
    assertThat(repeat.header("Attempt")).contains("2");
    assertThat(keys()).containsOnly(keys().getFirst());
  }

  @Test
  void credentialsAreNeverStored() {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.post(CHARGES.resolve("/token"), "secret"))
                .thenCompose(
                    token ->
                        attempt.http(
                            Http.post(CHARGES.resolve("/pay?key=secret"), "visible")
                                .header("Authorization", "secret"),
                            Bank::read));
    answers(500);
    sell(false);
    pass(120);

    StringBuilder stored = new StringBuilder();
    cluster.node(0).disk().rows(0).values().forEach(row -> stored.append(new String(row, UTF_8)));
    assertThat(stored).contains("visible").doesNotContain("secret");
    assertThat(seen.getFirst().header("Idempotency-Key")).isEmpty();
  }

  @Test
  void aSignatureCanCoverTheBodyThatIsReallySent() {
    bank.request =
        attempt -> {
          Http.Request sent = attempt.asSent(Http.post(CHARGES, attempt.number()));
          return sent.header("Signed", new String((byte[]) sent.body(), UTF_8));
        };
    answers(LOST, 200);
    sell(true);
    pass(2);

    assertThat(seen).hasSize(2).allMatch(request -> request.header("Signed").get().equals("1"));
  }

  @Test
  void aBodyTooLargeToSaveIsRepeatedOnlyIfItIsTheSame() {
    bank.request =
        attempt -> Http.post(CHARGES, new byte[(2 << 20) + (attempt.number() < 3 ? 0 : 1)]);
    answers(LOST);
    sell(false);
    pass(5);

    assertThat(seen).hasSize(2);
    assertThat(stalled().toString()).contains("too large to save");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anActionThatOnlyLooksAtItsKeyStillSendsIt(boolean declarative) {
    bank.request = attempt -> Http.post(CHARGES, 5).header("Log", attempt.idempotencyKey());
    answers(LOST, 200);
    sell(declarative);
    pass(2);

    assertThat(keys()).hasSize(2).containsOnly(seen.getFirst().header("Log").orElseThrow());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatIsMadeAfreshForEachAttemptIsNeverSentTwice(boolean declarative) {
    bank.request =
        attempt -> Http.post(CHARGES, 5).header("Idempotency-Key", "k" + attempt.number());
    answers(LOST, 200);
    sell(declarative);
    pass(5);

    assertThat(keys()).containsOnly("k1");
  }

  @ParameterizedTest
  @CsvSource({"'', -charge", "-charge, ''", "-charge, -payment"})
  void aDeployThatGivesARequestAnotherKeyStallsItsCall(String before, String after) {
    bank.run = (unused, attempt) -> post(attempt, "/charges", before);
    loseTheFirstAnswer();
    bank.run = (unused, attempt) -> post(attempt, "/charges", after).exceptionally(any -> "done");
    pass(5);

    assertThat(seen).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aDeployThatPutsAnotherRequestUnderTheCallsKeyRepeatsNoCharge() {
    loseTheFirstAnswer();
    bank.run =
        (unused, attempt) ->
            post(attempt, "/customers", "").thenCompose(id -> post(attempt, "/charges", "-pay"));
    pass(5);

    assertThat(keys()).containsOnly(keys().getFirst());
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aDeployThatChangesBothARequestsOwnKeyAndItsPathRepeatsNothing() {
    bank.run = (unused, attempt) -> post(attempt, "/v1/charges", "-charge");
    loseTheFirstAnswer();
    bank.run = (unused, attempt) -> post(attempt, "/v2/payments", "-payment");
    pass(5);

    assertThat(keys()).containsOnly(keys().getFirst());
  }

  /** The first attempt registers a customer, and the next finds that done. */
  @ParameterizedTest
  @CsvSource({"/customers, 200", "/customers, " + LOST, "/charges, 200"})
  void aRequestThatIsSkippedIsNotSentInPlaceOfAnother(String firstPath, int firstAnswer) {
    registerOnceAndCharge(firstPath, "");
    answers(200, firstAnswer, 200);
    sell(false);
    pass(5);

    assertThat(seen).filteredOn(sent -> sent.method().equals("POST")).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  /** The registration's answer is lost, and the charge then comes under its key. */
  @ParameterizedTest
  @CsvSource({"/customers, -1", "/charges, -1", "/charges, ''"})
  void aCallIsNotAppliedByTheAnswerToARequestThatItSkips(String firstPath, String suffix) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(
                    found ->
                        attempt.number() == 1
                            ? post(attempt, firstPath, suffix, "register")
                            : CompletableFuture.completedStage(""))
                .thenCompose(known -> post(attempt, "/charges", suffix));
    answers(200, LOST, 200);
    sell(false);
    pass(5);

    assertThat(stalled().toString()).contains("has one effect");
  }

  @ParameterizedTest
  @CsvSource({"200, false", "503, false", "200, true"})
  void aRequestThatADeployDropsIsNotTakenForTheChargeAtTheSameAddress(
      int toRegistration, boolean followed) {
    bank.run =
        (unused, attempt) ->
            post(attempt, "/graphql", "", "register")
                .thenCompose(id -> post(attempt, "/graphql", "-charge"));
    answers(toRegistration, 503);
    sell(false);
    pass(0.05);
    deploy(
        (unused, attempt) ->
            followed
                ? post(attempt, "/graphql", "").thenCompose(CompletableFuture::completedStage)
                : post(attempt, "/graphql", "").thenApply(String::strip));

    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void norIsOneWhoseAttemptDiedWithItsNode() {
    bank.run =
        (unused, attempt) ->
            post(attempt, "/customers", "").thenCompose(id -> post(attempt, "/charges", "-charge"));
    answers(SILENT);
    sell(false);
    pass(0.05);
    deploy((unused, attempt) -> post(attempt, "/charges", ""));

    assertThat(stalled()).hasSize(1);
  }

  @Test
  void aDeployThatPutsARequestBeforeTheChargeAtTheSameAddressRepeatsNoCharge() {
    bank.run = (unused, attempt) -> refund(attempt, "", "charge");
    loseTheFirstAnswer();
    deploy(
        (unused, attempt) ->
            refund(attempt, "", "register").thenCompose(id -> refund(attempt, "-pay", "charge")));

    assertThat(keys()).noneMatch(key -> key.endsWith("-pay"));
    assertThat(stalled()).hasSize(1);
  }

  @Test
  void anUnchangedActionGoesOnAfterADeploy() {
    bank.run = (unused, attempt) -> post(attempt, "/graphql", "-charge");
    answers(503);
    sell(false);
    pass(0.05);
    deploy(bank.run);

    assertThat(seen).hasSize(1);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void anActionMayLookUpAfterItsRequestAndEndWithThatRequestsResult() {
    bank.run =
        (unused, attempt) -> {
          CompletionStage<String> charge = post(attempt, "/charges", "-charge");
          return charge
              .thenCompose(id -> attempt.http(Http.get(CHARGES), Bank::read))
              .thenCompose(found -> charge);
        };
    answers(200, 503, 200);
    sell(false);
    pass(5);

    assertThat(seen).hasSize(4);
    assertThat(stalled()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"amount, cents", "refund, credit"})
  void aDeployThatChangesARequestsKeyAndBodyStallsItsCall(String oldField, String newField) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(
                    token ->
                        posts().isEmpty()
                            ? refund(attempt, "-refund", Map.of(oldField, 5))
                            : refund(attempt, "-credit", Map.of(newField, 5)));
    answers(200, LOST, 200);
    sell(false);
    pass(5);

    assertThat(posts()).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @ParameterizedTest
  @CsvSource({"ada o17, ada o17 web", "ada, ada o17", "ada o17, o17"})
  void aKeyRenamedToAnotherValueOfItsBodyStallsItsCall(String oldBody, String newBody) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(
                    token ->
                        posts().isEmpty()
                            ? refund(attempt, "-refund-ada", List.of(oldBody.split(" ", -1)))
                            : refund(attempt, "-refund-o17", List.of(newBody.split(" ", -1))));
    answers(200, LOST, 200);
    sell(false);
    pass(5);

    assertThat(posts()).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aDeployThatReplacesAWordInBothKeyAndBodyStallsItsCall() {
    aKeyRenamedToAnotherValueOfItsBodyStallsItsCall("ada", "o17");
  }

  @ParameterizedTest
  @CsvSource({LOST + ", 200", "200, 503"})
  void aRequestWithARandomIdInItsKeyAndBodyIsNotSentAgain(int toRefund, int toReceipt) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenApply(token -> "id" + seen.size() + "x")
                .thenCompose(id -> refund(attempt, "-" + id, Map.of("id", id)))
                .thenCompose(done -> post(attempt, "/receipts", "-receipt"));
    answers(200, toRefund, toReceipt, 200);
    sell(false);
    pass(5);

    assertThat(posts()).filteredOn(sent -> sent.path().equals("/refunds")).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRandomKeyIsNotSentAgainThoughItsFirstWasAnswered(boolean inPath) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenApply(token -> "id" + seen.size() + "x")
                .thenCompose(id -> post(attempt, inPath ? "/refunds/" + id : "/refunds", "-" + id))
                .thenCompose(done -> attempt.http(Http.get(REFUNDS), Bank::read));
    answers(200, 200, 503, 200);
    sell(false);
    pass(5);

    assertThat(posts()).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aKeyThatChangesSlowlyIsNotSentAgainEither() {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(
                    token ->
                        post(attempt, "/refunds", attempt.number() == 1 ? "-monday" : "-tuesday"))
                .thenCompose(done -> attempt.http(Http.get(REFUNDS), Bank::read));
    answers(200, 200, 503, 200);
    sell(false);
    pass(5);

    assertThat(posts()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, " + LOST, "false, 200", "true, " + LOST, "true, 200"})
  void noBuildMayLeaveOutASavedRequest(boolean deploy, int firstAnswer) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(found -> post(attempt, "/customers", "-customer"))
                .thenCompose(done -> CompletableFuture.failedStage(new IOException("no luck")));
    answers(200, firstAnswer);
    sell(false);
    cluster.time().runUntil(() -> !posts().isEmpty(), 1000);
    pass(0.03);
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenCompose(found -> post(attempt, "/charges", "-pay"));
    answers(200);
    restartOn(deploy ? shop().service(bankService()) : cluster.app());
    pass(5);

    assertThat(posts()).hasSize(1);
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aDeployThatMovesTheCallsKeyAndTheChargesPathRepeatsNoCharge() {
    loseTheFirstAnswer();
    bank.run =
        (unused, attempt) ->
            post(attempt, "/customers", "").thenCompose(id -> post(attempt, "/v2/charges", "-pay"));
    pass(5);

    assertThat(keys()).containsOnly(keys().getFirst());
  }

  @ParameterizedTest
  @CsvSource({"'', -charge, 200", "-1, -2, 200", "'', -charge, 503", "-1, -2, 503"})
  void aRequestThatADeployDropsIsNotSentInPlaceOfTheCharge(
      String first, String second, int toRegistration) {
    bank.run =
        (unused, attempt) ->
            post(attempt, "/customers", first).thenCompose(id -> post(attempt, "/charges", second));
    answers(toRegistration, 503);
    sell(false);
    pass(0.05);
    deploy((unused, attempt) -> post(attempt, "/charges", first));

    assertThat(seen).isEmpty();
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void aDeployThatRenumbersAChargeToAFetchedAddressDoesNotRepeatIt() {
    bank.run = (unused, attempt) -> post(attempt, "/sessions/a/charges", "-1");
    loseTheFirstAnswer();
    deploy(
        (unused, attempt) ->
            post(attempt, "/customers", "-1")
                .thenCompose(id -> post(attempt, "/sessions/b/charges", "-2")));

    assertThat(keys()).noneMatch(key -> key.endsWith("-2"));
    assertThat(stalled()).hasSize(1);
  }

  @Test
  void anHttpActionsRequestIsRepeatedThoughADeployMovesIt() {
    answers(503);
    sell(true);
    pass(0.05);
    bank.request = attempt -> Http.post(CHARGES.resolve("/v2"), 5);
    deploy(bank.run);

    assertThat(seen).extracting(FakeRequest::path).containsExactly("/charges");
    assertThat(stalled()).isEmpty();
  }

  /** Runs another build against a bank that is well, and forgets what was sent before. */
  private void deploy(BiFunction<Bank, Attempt, CompletionStage<String>> run) {
    bank.run = run;
    answers(200);
    seen.clear();
    restartOn(shop().service(bankService()));
    pass(5);
  }

  @Test
  void aCallIsNotAppliedByTheAnswerToAnItemWhoseNumberAnotherHasTaken() {
    List<String> open = new ArrayList<>(List.of("hat", "scarf"));
    bank.run =
        (unused, attempt) -> {
          CompletionStage<?> all = attempt.fetch(Http.get(CHARGES));
          for (String item : open) {
            String number = "-" + open.indexOf(item);
            all = all.thenCompose(done -> refund(attempt, number, item));
          }
          open.remove("hat");
          return all.thenApply(done -> "done");
        };
    answers(200, 200, 503, 200);
    sell(false);
    pass(5);

    assertThat(stalled().toString()).contains("body differs");
  }

  private static CompletionStage<String> refund(Attempt attempt, String suffix, Object body) {
    return post(attempt, "/refunds", suffix, body);
  }

  private List<FakeRequest> posts() {
    return seen.stream().filter(sent -> sent.method().equals("POST")).toList();
  }

  private void registerOnceAndCharge(String path, String suffix) {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES.resolve("/search")))
                .thenCompose(
                    found ->
                        attempt.number() == 1
                            ? post(attempt, path, suffix)
                            : CompletableFuture.completedStage(""))
                .thenCompose(known -> attempt.http(Http.post(CHARGES, "charge"), Bank::read));
  }

  @Test
  void aStalledCallIsListedWithTheKeyThatItsServiceSaw() {
    bank.run = (unused, attempt) -> post(attempt, "/charges", "-charge");
    answers(500);
    sell(false);
    pass(5);
    client.askOk(Request.retry("sale", "s"));

    assertThat(stalled().findValue("reason").asString()).containsOnlyOnce(keys().getFirst());
  }

  private static CompletionStage<String> post(Attempt attempt, String path, String suffix) {
    return post(attempt, path, suffix, 5);
  }

  private static CompletionStage<String> post(
      Attempt attempt, String path, String suffix, Object body) {
    Http.Request request = Http.post(CHARGES.resolve(path), body);
    return attempt.http(
        suffix.isEmpty()
            ? request
            : request.header("Idempotency-Key", attempt.idempotencyKey() + suffix),
        Bank::read);
  }

  private void loseTheFirstAnswer() {
    answers(LOST, 200);
    sell(false);
    cluster.time().runUntil(() -> !seen.isEmpty(), 1000);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  record Debit(int cents) {}

  @Test
  void theItemsOfAPostedListKeepTheirTypeTags() {
    bank.request = attempt -> Http.post(CHARGES, Map.of("lines", List.of(new Debit(5))));
    answers(200);
    sell(true);
    pass(1);

    assertThat(seen.getFirst().body()).asString(UTF_8).contains("\"@type\":\"Debit\"");
  }

  @Test
  void blockingWorkThatBeganIsInDoubtWhateverItThrows() {
    bank.run =
        (unused, attempt) ->
            attempt.blocking(
                () -> {
                  throw new ExecutionException(new NotSentException("an inner request", null));
                });
    sell(false);
    pass(5);
    client.askOk(Request.cancel("sale", "s"));
    pass(20);

    assertThat(status()).isEqualTo("compensating");
  }

  @Test
  void anAttemptThatHasEndedBeginsNoMoreWork() {
    List<Attempt> attempts = new ArrayList<>();
    bank.run =
        (unused, attempt) -> {
          attempts.add(attempt);
          return CompletableFuture.completedStage("done");
        };
    sell(false);
    pass(1);
    Attempt ended = attempts.getFirst();

    assertThatThrownBy(() -> ended.blocking(() -> "late")).hasMessageContaining("has ended");
    assertThatThrownBy(() -> ended.fetch(Http.get(CHARGES))).hasMessageContaining("has ended");
  }

  @Test
  void anAttemptThatHasTimedOutStopsPolling() {
    bank.run = (unused, attempt) -> pollForEver(attempt);
    answers(SLOW_200);
    tell(1, false);
    pass(60);

    assertThat(seen).hasSize(2);
  }

  private static CompletionStage<String> pollForEver(Attempt attempt) {
    return attempt
        .fetch(Http.get(CHARGES))
        .handle((answer, failure) -> attempt)
        .thenCompose(RepeatedCallsTest::pollForEver);
  }

  @Test
  void aBodyTooLargeToSaveIsRepeatedUnderItsFirstKey() {
    bank.request =
        attempt ->
            Http.post(CHARGES, new byte[2 << 20]).header("Idempotency-Key", "k" + attempt.number());
    answers(LOST, 200);
    sell(true);
    pass(5);

    assertThat(keys()).containsExactly("k1", "k1");
  }

  @Test
  void aSlowActionThatNeverSentItsChargeIsDroppedToo() {
    bank.run =
        (unused, attempt) -> {
          Delay.thisTurn(15_000);
          return post(attempt, "/charges", "");
        };
    aChargeThatNeverLeftIsDroppedAndNotMadeToBeRefunded(false);
  }

  @Test
  void aShortPauseBeforeTheLaunchSendsNothingUnderAKeyThatMayBeForgotten() {
    restartOn(shop().service(bankService().withKeyLifetime(Duration.ofMillis(500))));
    bank.request =
        attempt -> {
          if (attempt.number() == 2) {
            cluster.time().afterMicros(1, () -> cluster.nodes().forEach(Node::pause));
            cluster.time().afterMillis(600, () -> cluster.nodes().forEach(Node::resume));
          }
          return Http.post(CHARGES, 5);
        };
    answers(LOST, 200);
    sell(true);
    pass(5);

    assertThat(seen).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPlainRefusalAfterAnAttemptInDoubtSettlesNothing(boolean declarative) {
    answers(LOST, 400);
    sell(declarative);
    pass(120);
    assertThat(status()).isEqualTo("compensating");
    assertThat(stalled().toString()).contains("may have been applied", "bad request");

    answers(200);
    pass(60);
    assertThat(status()).isEqualTo("compensated");
    assertThat(seen.getLast().path()).isEqualTo("/refunds");
  }

  @Test
  void aPlainRefusalOfTheFirstAttemptSettlesTheCall() {
    assertRefused(400);
  }

  @Test
  void aRefusalThatFollowsAKeyCheckSettlesACallInDoubt() {
    assertRefused(LOST, 402);
  }

  @Test
  void aRequestThatNeverLeftPutsNothingInDoubt() {
    assertRefused(UNREACHABLE, UNREACHABLE, 400);
  }

  private void assertRefused(Integer... answers) {
    answers(answers);
    sell(false);
    pass(2);
    assertThat(status()).isEqualTo("compensated");
    assertThat(stalled()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChargeThatNeverLeftIsDroppedAndNotMadeToBeRefunded(boolean declarative) {
    answers(UNREACHABLE);
    sell(declarative);
    pass(20);
    assertThat(stalled().toString()).contains("connection refused");
    client.askOk(Request.cancel("sale", "s"));
    pass(0.1);
    assertThat(status()).isEqualTo("compensated");

    answers(200);
    pass(30);
    assertThat(seen).isEmpty();
    assertThat(stalled()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {LOST, SILENT})
  void anUnsentRepeatLeavesAnEarlierAttemptInDoubt(int first) {
    answers(first, UNREACHABLE);
    sell(true);
    cluster.time().runUntil(() -> !seen.isEmpty(), 1000);
    if (first == SILENT) {
      cluster.node(cluster.leaders().get(0).leader()).losePower();
    }
    pass(5);
    client.askOk(Request.cancel("sale", "s"));
    pass(20);
    assertThat(status()).isEqualTo("compensating");

    answers(200);
    pass(20);
    assertThat(seen.getLast().path()).isEqualTo("/refunds");
  }

  @Test
  void anActionThatMayHaveUsedAnotherClientStaysInDoubt() {
    bank.run =
        (unused, attempt) ->
            attempt
                .fetch(Http.get(CHARGES))
                .thenApply(token -> "charged by its own client")
                .thenCompose(charged -> attempt.http(Http.get(CHARGES), Bank::read));
    answers(200, UNREACHABLE);
    sell(false);
    pass(5);
    client.askOk(Request.cancel("sale", "s"));
    pass(20);

    assertThat(status()).isEqualTo("compensating");
  }

  @Test
  void aRefusedUndoShowsItsReasonAndCanBeRepeatedUnderANewKey() {
    failTheRefund(402);
    assertThat(stalled().toString()).contains("undo of", "declined");
    pass(600);
    assertThat(seen).hasSizeLessThan(40);

    String oldKey = keys().getLast();
    answers(200);
    assertThat(resolve("sale", "s", Map.of("applied", false)).status()).isEqualTo(409);
    assertThat(resolve("sale", "s", Map.of("applied", false, "newKey", true)).status())
        .isEqualTo(200);
    pass(1);
    assertThat(status()).isEqualTo("compensated");
    assertThat(keys().getLast()).isNotEqualTo(oldKey);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void anUndoInDoubtGetsANewKeyOnlyWithoutLateEffectsAndAtASecondLook() {
    Map<String, ?> newKey = Map.of("applied", false, "newKey", true);
    failTheRefund(500);
    pass(60);
    Response barred = resolve("sale", "s", newKey);
    assertThat(barred.status()).isEqualTo(409);
    assertThat(Json.tree(barred.body()).toString()).contains("may yet apply");

    KeyPolicy declared = KeyPolicy.DEFAULT.withLifetime(Duration.ofHours(3)).withoutLateEffects();
    restartOn(shop().service(bankService().withKeys(declared)));
    pass(60);
    String oldKey = keys().getLast();
    answers(200);
    recordAtSecondLook("sale", "s", newKey);
    pass(1);
    assertThat(status()).isEqualTo("compensated");
    assertThat(keys().getLast()).isNotEqualTo(oldKey);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void anUndoWhoseKeyIsTooOldKeepsItsReasonAndCanBeRecordedAsDoneByHand() {
    failTheRefund(402);
    cluster.time().skip(Duration.ofHours(23).toMillis());
    pass(5);
    int sent = seen.size();
    JsonNode retry = client.askOk(Request.retry("sale", "s"));
    pass(5);

    assertThat(seen).hasSize(sent);
    assertThat(retry.path("notSent").toString()).contains("forgotten its key");
    assertThat(stalled().toString()).contains("forget its key", "declined");
    assertThat(resolve("sale", "s", Map.of("applied", true)).status()).isEqualTo(200);
    assertThat(status()).isEqualTo("compensated");
  }

  @ParameterizedTest
  @ValueSource(ints = {SLOW_500, SILENT})
  void aResolutionWaitsForTheAttemptUnderWayAndAllowsNoOther(int fourth) {
    beginFourthAttempt(fourth);

    recordAtSecondLook("sale", "s", Map.of("applied", false));
    pass(60);
    assertThat(status()).isEqualTo("compensated");
    assertThat(seen).hasSize(4);
  }

  @Test
  void aResolutionNeverContradictsTheAttemptThatItWaitedFor() {
    beginFourthAttempt(SLOW_200);

    Response answer = resolve("sale", "s", Map.of("applied", false, "repeat", true));
    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.body()).asString(UTF_8).contains("was applied");
    pass(120);
    assertThat(seen.stream().skip(4).map(FakeRequest::path)).containsExactly("/refunds");
  }

  @Test
  void aResolutionThatTheAttemptBearsOutSucceeds() {
    beginFourthAttempt(SLOW_200);

    assertThat(resolve("sale", "s", Map.of("applied", true, "result", "done")).status())
        .isEqualTo(200);
  }

  @Test
  void anAttemptTooLongToWaitForIsFollowedByTimeToResolveTheCall() {
    timeout = Duration.ofSeconds(20);
    beginFourthAttempt(SILENT);

    assertThat(resolve("sale", "s", Map.of("applied", false)).status()).isEqualTo(429);
    pass(30);
    recordAtSecondLook("sale", "s", Map.of("applied", false));
    assertThat(seen).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void aCallIsNotTakenAsUnappliedWhileAnEarlierLeaderMayStillSendIt(int timeoutSeconds) {
    timeout = Duration.ofSeconds(timeoutSeconds);
    answers(500, 500, 500, SILENT, 500);
    sell(false);
    cluster.time().runUntil(() -> seen.size() == 4, 10_000);
    Node old = cluster.node(cluster.leaders().get(0).leader());
    old.pause();
    pass(3);
    old.resume();
    pass(timeoutSeconds - 6);
    Map<String, ?> finding = Map.of("applied", false);

    Response early = resolve("sale", "s", finding);
    assertThat(early.status()).isEqualTo(409);
    assertThat(early.body()).asString(UTF_8).contains("earlier leader");
    pass(timeoutSeconds);
    recordAtSecondLook("sale", "s", finding);
  }

  @Test
  void norIfAnAttemptThatWasNotCountedHasFailedBefore() {
    Duration delay = Duration.ofSeconds(20);
    Retry slow = new Retry(delay, delay, timeout);
    App whole = shop().service(bankService().withRetry(slow));
    restartOn(whole);
    answers(UNREACHABLE, SILENT);
    timeout = Duration.ofSeconds(40);
    sell(false);
    pass(1);
    restartOn(shop());
    while (stalled().isEmpty()) {
      pass(0.01);
    }
    restartOn(whole);
    assertThat(cluster.time().runUntil(() -> !seen.isEmpty(), 30_000)).isTrue();
    answers(500);
    restartOn(whole);
    pass(3);

    assertThat(resolve("sale", "s", Map.of("applied", false)).body())
        .asString(UTF_8)
        .contains("earlier leader");
  }

  @Test
  void aNewLeaderResolvesAtOnceACallWhoseAttemptsAllEnded() {
    answers(500);
    tell(1, false);
    pass(1);
    restartOn(shop().service(bankService()));

    recordAtSecondLook("clerk", "c", Map.of("applied", false));
  }

  private void beginFourthAttempt(int answer) {
    answers(500, 500, 500, answer, 200);
    sell(false);
    cluster.time().runUntil(() -> seen.size() == 4, 10_000);
  }

  private void failTheRefund(int answer) {
    answers(200, answer);
    sell(true);
    pass(1);
    client.askOk(Request.cancel("sale", "s"));
    pass(1);
  }

  @Test
  void aRefusedActionWithNoCallbackIsListedUntilItIsDismissed() {
    answers(400);
    tell(0, false);
    pass(60);
    assertThat(seen).hasSize(1);
    assertThat(stalled().toString()).contains("notify", "bad request");

    assertThat(resolve("clerk", "c", Map.of("applied", false)).status()).isEqualTo(200);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void evenAfterTheRetention() {
    answers(400);
    tell(0, false);
    pass(1);
    cluster.time().skip(Duration.ofDays(30).toMillis());
    pass(5);

    assertThat(client.askOk(Request.retry("clerk", "c")).toString()).contains("refused for good");
    assertThat(seen).hasSize(1);
    assertThat(stalled().toString()).contains("notify", "bad request");
    assertThat(resolve("clerk", "c", Map.of("applied", false)).status()).isEqualTo(200);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void orThroughASplitAndRestartsYearsApart() {
    answers(400);
    for (int clerk = 0; clerk < 8; clerk++) {
      client.askOk(client.call("clerk", "c" + clerk, new Clerk.Tell(0, false)));
    }
    pass(1);
    new Reshaper(cluster).split(cluster.topology().shards().getFirst());
    for (int year = 0; year < 2; year++) {
      pass(60);
      cluster.time().skip(Duration.ofDays(400).toMillis());
      restartOn(shop().service(bankService()));
    }
    pass(60);

    assertThat(seen).hasSize(8);
    assertThat(cluster.topology().shards())
        .hasSize(2)
        .flatMap(shard -> client.askOk(Operator.listStalled(shard)).findValues("call"))
        .hasSize(8);
  }

  @Test
  void anActionGivesUpAsUnknownAndStaysListed() {
    answers(500);
    tell(2, true);
    pass(60);
    assertThat(seen).hasSize(2);
    assertThat(stalled().toString()).contains("gave up after 2 attempts", "unknown", "500");
    assertThat(heard()).singleElement().asString().contains("unknown");

    answers(200);
    client.askOk(Request.retry("clerk", "c"));
    pass(1);
    assertThat(keys()).hasSize(3).containsOnly(keys().getFirst());
    assertThat(heard().getLast()).contains("Done");
    assertThat(stalled()).isEmpty();
  }

  @Test
  void itsCallbackHearsThatOnceThoughARetryFailsToo() {
    answers(500);
    tell(1, true);
    pass(5);
    client.askOk(Request.retry("clerk", "c"));
    pass(5);

    assertThat(seen).hasSize(2);
    assertThat(heard()).hasSize(1);
  }

  @Test
  void anAnswerIsKeptThoughItsOwnerIsQuarantinedMeanwhile() {
    answers(SLOW_200);
    tell(1, true);
    cluster.time().runUntil(() -> !seen.isEmpty(), 1000);
    cluster.ask(cluster.node(0), client.call("clerk", "c", new Clerk.Freeze()));
    pass(15);
    client.askOk(Request.retry("clerk", "c"));
    pass(15);

    assertThat(heard()).singleElement().asString().contains("Done");
    assertThat(seen).hasSize(1);
  }

  @Test
  void aBuildThatLacksAnActionUsesUpNoneOfItsAttempts() {
    answers(UNREACHABLE, 200);
    tell(2, false);
    pass(0.03);
    restartOn(shop());
    pass(30);
    assertThat(stalled().toString()).contains("has no action");
    restartOn(shop().service(bankService()));
    pass(30);

    assertThat(seen).hasSize(1);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void aHandlerThatReturnsLateGrantsNoCallAnotherAttempt() {
    answers(500);
    tell(1, true);
    pass(5);
    cluster.ask(cluster.node(0), Request.invoke("clerk", "c", "dawdle", Json.write(Map.of()), ""));
    pass(30);

    assertThat(stalled().findValuesAsString("what")).singleElement().asString().startsWith("call");
    assertThat(seen).hasSize(1);
    assertThat(heard()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "another"})
  void aLateHandlerDoesNotHideBlockingCodeThatOutlastsItsTimeOut(String lateClerk) {
    List<Integer> statuses = new ArrayList<>();
    Map<String, ?> finding = Map.of("applied", false);
    bank.run =
        (unused, attempt) ->
            attempt.blocking(
                () -> {
                  // The cluster goes on while this does not return.
                  pass(15);
                  byte[] none = Json.write(Map.of());
                  cluster.ask(
                      cluster.node(0), Request.invoke("clerk", lateClerk, "dawdle", none, ""));
                  pass(15);
                  statuses.add(resolve("clerk", "c", finding).status());
                  return "done";
                });
    tell(1, false);
    pass(60);

    assertThat(statuses).containsExactly(409);
    recordAtSecondLook("clerk", "c", finding);
  }

  @Test
  void aCallCanBeResolvedWhileItsObjectIsInQuarantine() {
    answers(500);
    tell(1, true);
    pass(5);
    cluster.ask(cluster.node(0), Request.invoke("clerk", "c", "freeze", Json.write(Map.of()), ""));
    pass(5);
    assertThat(stalled().findValuesAsString("what")).contains("handler");

    assertThat(resolve("clerk", "c", Map.of("applied", true, "result", "done")).status())
        .isEqualTo(200);
    client.askOk(Request.retry("clerk", "c"));
    pass(15);
    assertThat(heard().getLast()).contains("Done");
  }

  @Test
  void aRetryReachesEveryCallOfItsObject() {
    answers(500);
    client.askOk(client.call("clerk", "c", new Clerk.TellMany(1200)));
    assertThat(cluster.time().runUntil(() -> seen.size() == 1200, 600_000)).isTrue();
    pass(1);
    answers(200);

    assertThat(client.askOk(Request.retry("clerk", "c")).path("retried").asInt()).isEqualTo(1200);
    assertThat(cluster.time().runUntil(() -> seen.size() == 2400, 600_000)).isTrue();
  }

  @Test
  void anAttemptThatDiedWithItsNodeCountsTowardsTheLast() {
    answers(SILENT, 200);
    tell(1, false);
    cluster.time().runUntil(() -> !seen.isEmpty(), 1000);
    cluster.node(cluster.leaders().get(0).leader()).losePower();
    pass(30);

    assertThat(seen).hasSize(1);
    assertThat(stalled().toString()).contains("gave up after 1 attempt");
  }

  @Test
  void aTraceReachesTheServiceFromSagasTheirUndosAndObjects() {
    answers(200);
    byte[] sale = Json.write(new Sale(true, timeout));
    client.askOk(new Request.Start(new Address("sale", "s"), sale, 0, TRACE, ""));
    pass(70);
    Request.Invoke tell = client.call("clerk", "c", new Clerk.Tell(0, false));
    client.askOk(
        new Request.Invoke(tell.address(), tell.handler(), tell.body(), "k", "", TRACE, ""));
    pass(1);

    assertThat(seen).hasSize(3).allMatch(sent -> sent.header("traceparent").get().equals(TRACE));
  }

  private void answers(Integer... answers) {
    script.clear();
    script.addAll(List.of(answers));
  }

  private void sell(boolean declarative) {
    client.askOk(Request.start("sale", "s", Json.write(new Sale(declarative, timeout)), 0));
  }

  private void tell(int mostAttempts, boolean listens) {
    client.askOk(client.call("clerk", "c", new Clerk.Tell(mostAttempts, listens)));
  }

  private List<String> heard() {
    return client.state("clerk", "c", Clerk.class).heard();
  }

  private void pass(double seconds) {
    cluster.time().runFor((long) (seconds * 1000));
  }

  private List<String> keys() {
    return seen.stream().map(request -> request.header("Idempotency-Key").orElseThrow()).toList();
  }

  private String status() {
    return client.askOk(Request.inspect("sale", "s")).path("status").asString();
  }

  private JsonNode stalled() {
    return client
        .askOk(Operator.listStalled(cluster.topology().shards().getFirst()))
        .path("stalled");
  }

  /** The first finding may be older than an attempt, and only stops the call. */
  private void recordAtSecondLook(String type, String key, Map<String, ?> finding) {
    String call = stalled().findValue("call").asString();
    Request first = Request.resolve(type, key, call, Json.write(finding));
    client.askOk(SecondLook.confirming(first, cluster.ask(cluster.node(0), first)));
  }

  private Response resolve(String type, String key, Map<String, ?> finding) {
    String call = stalled().findValue("call").asString();
    return cluster.ask(cluster.node(0), Request.resolve(type, key, call, Json.write(finding)));
  }
}
