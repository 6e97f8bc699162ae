package dev.skald.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.skald.tidewell.Checkout.SAGA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.BoundingBox;
import dev.skald.api.Refusal;
import dev.skald.model.json.Json;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The console in Chromium, on a real cluster. */
@Timeout(300)
class ConsoleTest {
  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final String MARKUP = "<img src=x onerror=alert(1)>/\"'&#";

  @TempDir static Path dir;
  private static Shop shop;
  private static Chromium chromium;

  private final List<String> problems = new ArrayList<>();

  /** The numbers of the pretended sagas that have left their list. */
  private final Set<Integer> ended = new HashSet<>();

  private Page page;

  @BeforeAll
  static void up() throws Exception {
    chromium = Chromium.launch();
    PlaywrightAssertions.setDefaultAssertionTimeout((double) WAIT.toMillis());
    shop = Shop.up(dir, "--app", "customerIndex=true");
    shop.client().send(new Stock.Restock(10), MARKUP);
  }

  @AfterAll
  static void down() {
    if (shop != null) {
      shop.close();
    }
    if (chromium != null) {
      chromium.close();
    }
  }

  @BeforeEach
  void open() {
    page = chromium.browser().newPage();
    page.onPageError(problems::add);
    page.onConsoleMessage(
        message -> {
          if (message.type().equals("error") && !message.text().startsWith("Failed to load")) {
            problems.add(message.text());
          }
        });
    page.navigate(shop.cluster().description().at("/nodes/0/http").asString() + "/console");
  }

  @AfterEach
  void noScriptFailedAndNoTextBecameMarkup() {
    assertThat(page.locator("main img")).hasCount(0);
    page.unrouteAll();
    page.close();
    assertThat(problems).isEmpty();
  }

  private void signIn(String tokenField) {
    page.getByLabel("Admin token").fill(shop.cluster().description().path(tokenField).asString());
    page.keyboard().press("Enter");
  }

  private void find(String type, String key) {
    page.locator("#find-type").selectOption(type);
    page.locator("#find-key").fill(key);
    page.keyboard().press("Enter");
  }

  private Locator part(String selector, String text) {
    return page.locator(selector, new Page.LocatorOptions().setHasText(text));
  }

  @Test
  void onlyTheAdminTokenOpensIt() {
    signIn("token");
    assertThat(page.locator("#sign-in-problem")).containsText("not an admin token");
    signIn("adminToken");
    assertThat(part(".tile", "Healthy nodes")).containsText("9 of 9 shards");
    page.getByText("Sign out", new Page.GetByTextOptions().setExact(true)).click();
    assertThat(page.getByLabel("Admin token")).isVisible();
    assertThat(page.evaluate("sessionStorage.getItem('skald.token')")).isNull();
  }

  @Test
  void theBrowserRefusesMarkupFromAnyScript() {
    assertThatThrownBy(() -> page.evaluate("document.body.innerHTML = '<b>x</b>'"))
        .hasMessageContaining("TrustedHTML");
    problems.clear();
  }

  @Test
  void loadShowsAsRatesAndHotObjects() throws Exception {
    AtomicBoolean loading = new AtomicBoolean(true);
    Runnable load =
        () -> {
          while (loading.get()) {
            Stream.generate(() -> shop.client().async().send(new Wallet.Deposit(1), MARKUP))
                .limit(50)
                .toList()
                .forEach(CompletableFuture::join);
          }
        };
    CompletableFuture<Void> sender = CompletableFuture.runAsync(load);
    try {
      signIn("adminToken");
      assertThat(part(".tile", "Turns/s").locator("strong")).hasText(Pattern.compile("^[1-9]"));
      assertThat(part(".tile", "Latency").locator("strong")).hasText(Pattern.compile("\\d m?s$"));
      part(".card", "Hot objects").getByText("wallet/" + MARKUP).click();
      assertThat(page.locator("h1")).hasText("wallet/" + MARKUP);
    } finally {
      loading.set(false);
      sender.join();
    }
  }

  @Test
  void aSlowProviderShowsInTheTimesOfSagasAndServicesBesideRefusedStarts() throws Exception {
    shop.client().send(new Stock.Restock(1), "slow");
    signIn("adminToken");
    assertThat(part(".tile", "Turns/s").locator("strong")).hasText(Pattern.compile("^\\d"));
    shop.setProvider("{\"latencyMedianMs\": 1500}");
    try {
      shop.client().start(SAGA, "slow", Shop.cart("slow", "GB"));
      assertThatThrownBy(() -> shop.client().start(SAGA, "slow", Shop.cart("other", "GB")));
      assertThat(part(".card", "Starts/s")).containsText("409 Conflict");
      Pattern seconds = Pattern.compile("\\d (s|min)$");
      assertThat(part(".card:has-text('Attempts/s') tr", "payments")).hasText(seconds);
      assertThat(part(".card:has-text('99% within') tr", "checkout")).hasText(seconds);
      for (int width : List.of(1024, 1280, 1440)) {
        page.setViewportSize(width, 720);
        Object cutOff =
            page.locator(".card:has-text('99% within') .scroll")
                .evaluateAll("all => all.map(each => each.scrollWidth > each.clientWidth)");
        assertThat(cutOff).as("at %d pixels", width).isEqualTo(List.of(false, false));
      }
    } finally {
      shop.setProviderFailing(false);
    }
  }

  @Test
  void anObjectShowsExactNumbersAndPagesOfItsJournal() throws Refusal {
    shop.client().send(new Wallet.Deposit(9_007_199_254_740_993L), "rich");
    for (int i = 0; i < 26; i++) {
      shop.client().send(new Wallet.Deposit(0), "rich");
    }
    signIn("adminToken");
    find("wallet", "rich");
    assertThat(page.locator("pre")).containsText("\"balance\": 9007199254740993");
    assertThat(page.locator("tbody tr")).hasCount(25);
    page.getByText("Older").click();
    assertThat(page.locator("tbody tr")).hasCount(2);
    assertThat(page.locator("tbody tr").last()).containsText("9007199254740993");
  }

  @Test
  void aStalledSagaIsCancelledAndItsTimelineShowsTheUndos() throws Exception {
    shop.setProviderFailing(true);
    shop.client().start(SAGA, MARKUP, Shop.cart(MARKUP, "GB"));
    signIn("adminToken");
    part("nav a", "Running sagas").click();
    assertThat(part("tr", "checkout/" + MARKUP)).containsText("charge");
    part("nav a", "Stalled").click();
    Locator row = part("tr", "checkout/" + MARKUP);
    assertThat(row).containsText("500");
    assertThat(row).containsText("Step charge");
    row.getByText("Retry").click();
    assertThat(page.locator("#toast")).containsText("Trying checkout/" + MARKUP);
    page.onceDialog(Dialog::accept);
    row.getByText("Cancel").click();
    assertThat(page.locator("#toast")).containsText("is compensating");
    assertThat(row.getByText("Cancel")).hasCount(0);

    row.locator("a").click();
    assertThat(part(".banner", "Being undone")).containsText("it was cancelled");
    shop.setProviderFailing(false);
    assertThat(page.locator(".timeline li").last()).containsText("Everything is undone");
    assertThat(part(".timeline li", "stock/" + MARKUP))
        .containsText(new String[] {"applied", "undone"});
  }

  @Test
  void aKeyWithAStraySpaceIsNeverWrittenAndASearchFindsTheRealOne() throws Refusal {
    shop.client().send(new Customer.Remind("call-back", 4_000_000_000_000L), "eu-" + MARKUP);
    shop.client().send(new Customer.Remind("other", 4_000_000_000_000L), "us-1");
    signIn("adminToken");
    find("customer", "eu-" + MARKUP + " ");
    assertThat(part(".banner", "Never written")).containsText("ends with a space");

    part("nav a", "Find").click();
    page.locator("select[name=type]").selectOption("customer");
    page.getByLabel("Key starts with").fill("eu-<");
    page.keyboard().press("Enter");
    assertThat(page.locator("tbody tr")).hasCount(1);
    page.locator("tbody a").click();
    assertThat(part(".card", "Schedules")).containsText("2096-10-02");
    assertThat(page.locator(".banner:visible")).hasCount(0);
  }

  @Test
  void stalledPaymentsAreCountedByCauseAndResolvedWithoutMovingARow() throws Exception {
    shop.client().send(new Stock.Restock(1000), "many");
    shop.setProviderFailing(true);
    List<String> ids = IntStream.range(0, 120).mapToObj(i -> "many-" + i).toList();
    ids.stream()
        .map(id -> shop.client().async().start(SAGA, id, Shop.cart("many", "GB")))
        .toList()
        .forEach(CompletableFuture::join);
    signIn("adminToken");
    part("nav a", "Stalled").click();
    assertThat(page.locator("#stalled-count")).hasText("120");
    assertThat(part(".card", "By cause").locator("tbody tr"))
        .hasText(new Pattern[] {Pattern.compile(".*500.*calls to payments.*120")});

    Locator rows = part(".card", "Stalled work").locator("tbody tr");
    String first = rows.first().locator("a").textContent();
    rows.first().getByText("Resolve").click();
    page.getByLabel("The service carried it out").check();
    page.getByLabel("Its result").fill("ch_found");
    page.locator("dialog button.primary").click();
    assertThat(page.locator("dialog .problem")).containsText("must be JSON");
    recordAtSecondLook("Treat the call as refused");
    assertThat(page.locator("#toast")).containsText("Recorded the outcome for " + first);
    page.locator("header").hover();
    assertThat(rows.first().locator("a")).not().hasText(first);

    List<String> shown = rows.locator("a").allTextContents();
    rows.nth(3).hover();
    String call = rows.nth(1).getByText(Pattern.compile("^call ")).textContent().substring(5);
    String owner = shown.get(1);
    String stopped = Cli.run("resolve", owner, call, "--not-applied", "--dir", dir).err();
    assertThat(Cli.succeed("stalled", "--json", "--limit", 1000, "--dir", dir).out())
        .contains("stopped for an operator");
    String last = stopped.replaceFirst("(?s).*--after-attempt (\\d+).*", "$1");
    Cli.succeed("resolve", owner, call, "--not-applied", "--after-attempt", last, "--dir", dir);
    assertThat(rows.nth(1)).hasAttribute("inert", "");
    assertThat(rows.locator("a").allTextContents()).startsWith(shown.toArray(String[]::new));

    shop.setProviderFailing(false);
    ids.forEach(id -> shop.client().await(SAGA, id, WAIT));
    part("nav a", "Find").click();
    page.getByLabel("Key starts with").fill(first.substring("checkout/".length()));
    page.locator("select[name=status]").selectOption("compensated");
    page.getByText("Search", new Page.GetByTextOptions().setExact(true)).click();
    page.locator("main").getByText(first, new Locator.GetByTextOptions().setExact(true)).click();
    assertThat(page.locator("main > .banner")).containsText("Undone");
  }

  @Test
  void anIndexListsOneCustomersCheckouts() {
    Checkout other = Shop.cart("sold-out", "NO");
    shop.client().run(SAGA, "not-indexed-here", other, WAIT);
    shop.client()
        .run(
            SAGA,
            "indexed",
            new Checkout(MARKUP, other.lines(), 0, 1, "ok", other.address(), null),
            WAIT);
    signIn("adminToken");
    part("nav a", "Find").click();
    page.getByLabel("input.customer").fill(MARKUP);
    do { // The entry may still be on its way.
      page.getByLabel("input.customer").press("Enter");
      page.waitForTimeout(500);
    } while (page.locator("tbody a").count() == 0);
    assertThat(page.locator("tbody a")).hasText(new String[] {"checkout/indexed"});
  }

  @Test
  void aSearchTellsSpacesFromPlusSignsAndShowsThem() throws Refusal {
    for (String key : List.of("a b", "a  b", "a b ", "a b\u3164", "a+plus")) {
      shop.client().send(new Wallet.Deposit(1), key);
    }
    signIn("adminToken");
    part("nav a", "Find").click();
    page.locator("select[name=type]").selectOption("wallet");
    page.getByLabel("Key starts with").fill("a ");
    page.keyboard().press("Enter");
    assertThat(page.locator("tbody tr").first()).isVisible();
    assertThat(page.locator("tbody a").allInnerTexts())
        .containsExactlyInAnyOrder(
            "wallet/a b", "wallet/\"a  b\"", "wallet/\"a b \"", "wallet/\"a b\\u3164\"");
  }

  /** Has the console see five stalled calls, whose reason is given, and nothing after them. */
  private void pretendStalled(Supplier<String> reason) {
    page.route(
        "**/v1/admin/stalled*",
        route -> {
          var rows =
              IntStream.range(0, route.request().url().contains("cursor") ? 0 : 5)
                  .filter(i -> !ended.contains(i))
                  .mapToObj(
                      i ->
                          Map.of(
                              "type",
                              "checkout",
                              "key",
                              "s" + i,
                              "what",
                              "call c",
                              "call",
                              "c",
                              "reason",
                              reason.get(),
                              "since",
                              0,
                              "failures",
                              1));
          byte[] body = Json.write(Map.of("stalled", rows.toList()));
          route.fulfill(new Route.FulfillOptions().setBodyBytes(body));
        });
    page.route(
        "**/v1/admin/calls/*/*/*",
        route ->
            route.fulfill(new Route.FulfillOptions().setBody("{\"choices\": [\"notApplied\"]}")));
    signIn("adminToken");
    part("nav a", "Stalled").click();
    assertThat(part("tr", "checkout/s4")).isVisible();
  }

  /**
   * Rests the pointer on a row's Retry during {@code change}, clicks, and gives what was retried.
   */
  private List<String> retriedAfter(Runnable change) {
    List<String> retried = new ArrayList<>();
    page.route(
        "**/v1/admin/retry/**",
        route -> {
          retried.add(route.request().url().replaceAll(".*/", ""));
          route.fulfill(new Route.FulfillOptions().setBody("{\"retried\": 1}"));
        });
    part("tr", "checkout/s1").getByText("Retry").hover();
    change.run();
    page.mouse().down();
    page.mouse().up();
    assertThat(page.locator("#toast")).isVisible();
    return retried;
  }

  private void awaitRefreshes() {
    for (int i = 0; i < 3; i++) {
      page.waitForResponse("**/v1/admin/cluster*", () -> {});
    }
  }

  @Test
  void aWideParentSaysOnItsFirstScreenHowManyChildrenAreLeft() {
    var start =
        Map.of("time", 1, "outcome", "started", "key", "1", "message", "pay", "sender", "payout/a");
    Map.of(
            "", Map.of("status", "running", "step", "pay", "childrenLeft", 100),
            "/journal*", Map.of("entries", Collections.nCopies(100, start)))
        .forEach(
            (path, body) ->
                page.route(
                    "**/v1/sagas/checkout/wide" + path,
                    route ->
                        route.fulfill(new Route.FulfillOptions().setBodyBytes(Json.write(body)))));
    signIn("adminToken");
    find("checkout", "wide");

    assertThat(part("p", "Waiting for pay (children left: 100)")).isInViewport();
  }

  private void pretend(String path, Object body) {
    page.route(
        "**/v1/" + path,
        route -> route.fulfill(new Route.FulfillOptions().setBodyBytes(Json.write(body))));
  }

  @Test
  void aSagaShowsItsParentItsStalledChildAndNoPartOfANumber() {
    var own = Map.of("time", 1, "outcome", "started", "sender", "checkout/root");
    var child =
        Map.of(
            "time",
            2,
            "outcome",
            "started",
            "key",
            "1",
            "sender",
            "checkout/leaf",
            "body",
            List.of("x".repeat(152), 123456789));
    pretend("sagas/checkout/middle", Map.of("status", "running", "childrenLeft", 1));
    pretend("sagas/checkout/middle/journal*", Map.of("entries", List.of(child, own)));
    pretend("sagas/checkout/leaf", Map.of("status", "running", "stalled", "no route"));
    signIn("adminToken");
    find("checkout", "middle");

    assertThat(part("p", "A step of")).containsText("checkout/root");
    assertThat(part(".banner", "A child is stalled")).containsText("checkout/leaf: no route");
    assertThat(part("code", "xxx")).containsText("x\",…");
  }

  @Test
  void aSilentDirectoryIsNotTakenForOneWithNothingToDo() {
    page.route(
        "**/v1/admin/nodes",
        route -> route.fulfill(new Route.FulfillOptions().setStatus(503).setBody("{}")));
    signIn("adminToken");

    assertThat(part(".banner", "The directory did not answer")).isVisible();
  }

  @Test
  void aClusterOfOneNodeIsNotWarnedOfTheDirectoryThatItLacks() {
    AtomicInteger asked = new AtomicInteger();
    page.route(
        "**/v1/admin/nodes",
        route -> {
          asked.incrementAndGet();
          String problem = "{\"title\": \"Conflict\", \"status\": 409, \"detail\": \"one node\"}";
          route.fulfill(new Route.FulfillOptions().setStatus(409).setBody(problem));
        });
    signIn("adminToken");
    page.waitForCondition(() -> asked.get() >= 2);

    assertThat(part(".tile", "Healthy nodes")).isVisible();
    assertThat(page.getByText("The directory did not answer").count()).isZero();
  }

  @Test
  void aStuckDrainShowsWithItsReasonAndWhatIsLeft() {
    page.route(
        "**/v1/admin/nodes",
        route -> {
          JsonNode view = ((ObjectNode) Json.tree(route.fetch().body())).put("movesLeft", 9);
          ((ObjectNode) view.at("/nodes/1")).put("state", "draining").put("waitsFor", "No room.");
          route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
        });
    signIn("adminToken");

    assertThat(part(".banner", "Rebalancing")).containsText("9 move(s)");
    assertThat(part(".banner", "n2 is draining")).containsText("No room.");
  }

  @Test
  void theHomeAndAChangeInTheNumberOfCopiesShow() {
    page.route(
        "**/v1/admin/nodes",
        route -> {
          ObjectNode view = (ObjectNode) Json.tree(route.fetch().body());
          view.put("replicas", 5).put("resizing", 7).putArray("home").add("a").add(MARKUP);
          route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
        });
    signIn("adminToken");
    page.locator("a[href='#/shards']").click();

    assertThat(part(".banner", "Going to 5 replicas")).containsText("7 shard(s)");
    assertThat(part(".card", "Checkpointed")).containsText("at home in a, or else " + MARKUP);
  }

  @Test
  void aRecoveryShowsWithItsDeadlineAndTheCommandsThatEndIt() {
    page.route(
        "**/v1/admin/cluster*",
        route -> {
          JsonNode view = Json.tree(route.fetch().body());
          for (JsonNode gauges : view.findValues("gauges")) {
            ((ObjectNode) gauges)
                .put("recovering", 1)
                .put("callsHeld", 1)
                .put("recoveryDeadlineMillis", 1);
          }
          route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
        });
    signIn("adminToken");

    assertThat(part(".banner", "Recovering from a restore"))
        .containsText(Pattern.compile("release-calls.*From 1970-01-01.*end-recovery"));
  }

  @ParameterizedTest
  @CsvSource({"-3600000, 90000, 1", "3600000, 2000, 0"})
  void oneWrongClockDoesNotDecideWhetherTheArchiveIsLate(long error, long lag, int warnings) {
    page.route(
        "**/v1/admin/cluster*",
        route -> {
          JsonNode view = Json.tree(route.fetch().body());
          long now = System.currentTimeMillis();
          for (JsonNode node : view.path("nodes")) {
            ((ObjectNode) node).put("restorable", now - lag);
            ((ObjectNode) node.path("stats")).put("time", now);
          }
          ((ObjectNode) view.at("/nodes/0/stats")).put("time", now + error);
          route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
        });
    signIn("adminToken");

    Locator tile = part(".tile", "Restorable up to");
    assertThat(tile).containsText("ago");
    assertThat(tile.locator(".warn").count()).isEqualTo(warnings);
  }

  @Test
  void workThatStaysInDoubtAfterARecoveryShowsWithTheLastCommand() {
    page.route(
        "**/v1/admin/cluster*",
        route -> {
          JsonNode view = Json.tree(route.fetch().body());
          view.findValues("gauges").forEach(gauges -> ((ObjectNode) gauges).put("workInDoubt", 1));
          route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
        });
    signIn("adminToken");

    assertThat(part(".banner", "stays in doubt")).containsText("end-recovery --all");
  }

  @ParameterizedTest
  @CsvSource({
    "reconcile-decision, Let checkout/s complete? It can then no longer be cancelled, goes on to complete",
    "reconcile-step-2, Let checkout/s go on?, goes on",
    "reconcile-loss-saga, Let a repeat of checkout/s begin?, may begin",
    "reconcile-loss-17, Remove this notice, notice is removed",
    "reconcile, Remove this notice, notice is removed",
    "5f3a, Discard this message, message is discarded"
  })
  void dismissAsksAboutWhatItWillDo(String id, String question, String news) {
    var row = Map.of("type", "checkout", "key", "s", "refused", id, "since", 0, "failures", 0);
    pretend("admin/stalled*", Map.of("stalled", List.of(row)));
    pretend("admin/dismiss/checkout/s/" + id, Map.of("dismissed", true));
    signIn("adminToken");
    part("nav a", "Stalled").click();

    assertThat(questionAfterDismissIn("tbody")).startsWith(question);
    assertThat(page.locator("#toast")).containsText(news);
  }

  @Test
  void aHeldSagaCanBeDismissedOnItsOwnPage() {
    var start = Map.of("time", 1, "outcome", "started", "sender", "client");
    pretend(
        "sagas/checkout/held",
        Map.of("status", "running", "stalled", "dismiss this", "heldBy", "reconcile-decision"));
    pretend("sagas/checkout/held/journal*", Map.of("entries", List.of(start)));
    pretend("admin/dismiss/checkout/held/reconcile-decision", Map.of("dismissed", true));
    signIn("adminToken");
    find("checkout", "held");

    assertThat(page.locator(".timeline li").last()).containsText("Waiting for an operator");
    assertThat(questionAfterDismissIn("main")).startsWith("Let checkout/held complete?");
    assertThat(page.locator("#toast")).containsText("goes on to complete");
  }

  private String questionAfterDismissIn(String selector) {
    List<String> asked = new ArrayList<>();
    page.onceDialog(
        dialog -> {
          asked.add(dialog.message());
          dialog.accept();
        });
    part(selector + " button", "Dismiss").click();
    page.waitForCondition(() -> !asked.isEmpty());
    return asked.getFirst();
  }

  @ParameterizedTest
  @CsvSource({"1, 30", "30, 1"})
  void aRowUnderThePointerShowsItsNewTextAndMovesNoOther(int wordsBefore, int wordsAfter) {
    AtomicReference<String> reason = new AtomicReference<>("earlier ".repeat(wordsBefore));
    pretendStalled(reason::get);
    Locator retry = part("tr", "checkout/s3").getByText("Retry");
    retry.hover();
    BoundingBox before = retry.boundingBox();

    reason.set("afterwards ".repeat(wordsAfter));

    assertThat(part("tr", "checkout/s3")).containsText("afterwards");
    assertThat(retry.boundingBox()).usingRecursiveComparison().isEqualTo(before);
  }

  @Test
  void retryStaysUnderThePointerWhenReasonsChangeTheirLength() {
    AtomicReference<String> reason = new AtomicReference<>("it could not connect ".repeat(12));
    pretendStalled(reason::get);
    Locator aimedAt = part("tr", "checkout/s1").getByText("Retry");
    Runnable shorten =
        () -> {
          double before = aimedAt.boundingBox().y;
          reason.set("500");
          awaitRefreshes();
          assertThat(aimedAt.boundingBox().y).isEqualTo(before);
        };
    assertThat(retriedAfter(shorten)).containsExactly("s1");
  }

  @Test
  void aClickIsIgnoredIfAnotherRowsButtonHasSlidUnderThePointer() {
    pretendStalled(() -> "500");
    Locator row = part("tr", "checkout/s1");
    String shift = "row => document.body.style.paddingTop = `${row.offsetHeight}px`";
    Runnable slideAndTremble =
        () -> {
          BoundingBox retry = row.getByText("Retry").boundingBox();
          row.evaluate(shift);
          page.mouse().move(retry.x + retry.width / 2 + 1, retry.y + retry.height / 2);
        };
    assertThat(retriedAfter(slideAndTremble)).isEmpty();
    assertThat(page.locator("#toast")).containsText("moved");
  }

  private void pretendRunning() {
    page.route(
        "**/v1/admin/running*",
        route -> {
          var sagas =
              IntStream.range(0, 5)
                  .filter(i -> !ended.contains(i))
                  .mapToObj(
                      i ->
                          Map.of(
                              "type",
                              "checkout",
                              "id",
                              "s" + i,
                              "status",
                              "running",
                              "startedAt",
                              0));
          route.fulfill(
              new Route.FulfillOptions().setBodyBytes(Json.write(Map.of("sagas", sagas.toList()))));
        });
  }

  @ParameterizedTest
  @CsvSource({"Stalled, Retry", "Running sagas, Cancel", "Overview, Retry"})
  void aRowThatEndsUnderThePointerStaysThereAndTakesNoClick(String tab, String action) {
    pretendRunning();
    pretendStalled(() -> "500");
    List<String> acts = new ArrayList<>();
    page.onRequest(sent -> acts.add(sent.method()));
    page.onDialog(Dialog::accept);
    part("nav a", tab).click();
    Locator row = part("tr", "checkout/s1");
    row.getByText(action).hover();
    BoundingBox place = row.getByText(action).boundingBox();

    ended.addAll(List.of(0, 1));
    assertThat(row).hasAttribute("inert", "");
    awaitRefreshes();
    page.mouse().click(place.x + 5, place.y + 5);
    awaitRefreshes();

    assertThat(row.getByText(action).boundingBox().y).isEqualTo(place.y);
    assertThat(acts).containsOnly("GET");
    page.locator("header").hover();
    assertThat(row).hasCount(0);
  }

  @Test
  void aPageThatIsScrolledToItsEndStaysStillWhenItGetsShorter() {
    pretendStalled(() -> "500");
    var rows =
        IntStream.range(-30, 3)
            .mapToObj(i -> Map.of("type", "checkout", "key", "s" + i, "since", 0, "failures", 1))
            .toList();
    pretend("admin/stalled*", Map.of("stalled", rows, "unavailable", List.of(1)));
    Locator notice = part("p", "This list is incomplete");
    notice.hover();
    page.mouse().wheel(0, 5000);
    awaitRefreshes();
    Runnable shorten =
        () -> {
          page.mouse().wheel(0, 100); // One notch too many, which scrolls nothing.
          pretend("admin/stalled*", Map.of("stalled", rows));
          assertThat(notice).hasCount(0);
          awaitRefreshes();
        };

    assertThat(retriedAfter(shorten)).containsExactly("s1");
  }

  @Test
  void aNoticeThatWouldMoveTheListUnderThePointerWaits() {
    pretendStalled(() -> "500");
    Locator row = part("tr", "checkout/s1");
    row.hover();
    double top = row.boundingBox().y;
    Cli.succeed("pause", "customer", "track", "--dir", dir);
    try {
      assertThat(page.locator("main")).hasClass("waits");
      assertThat(row.boundingBox().y).isEqualTo(top);
      page.locator("header").hover();
      assertThat(page.locator("main")).containsText("skald resume customer track");
    } finally {
      Cli.succeed("resume", "customer", "track", "--dir", dir);
    }
  }

  @Test
  void aDoubleClickOrAHeldKeyRetriesOnce() {
    pretendStalled(() -> "500");
    List<String> retried = new ArrayList<>();
    page.route(
        "**/v1/admin/retry/**",
        route -> {
          retried.add(route.request().url().replaceAll(".*/", ""));
          route.fulfill(new Route.FulfillOptions().setBody("{\"retried\": 1}"));
        });
    part("tr", "checkout/s1").getByText("Retry").click();
    assertThat(page.locator("#toast")).containsText("checkout/s1");
    page.mouse().down(new Mouse.DownOptions().setClickCount(2));
    page.mouse().up(new Mouse.UpOptions().setClickCount(2));

    Locator other = part("tr", "checkout/s2").getByText("Retry");
    other.focus();
    page.keyboard().down("Enter");
    assertThat(page.locator("#toast")).containsText("checkout/s2");
    other.focus();
    page.keyboard().down("Enter");
    page.keyboard().up("Enter");
    awaitRefreshes();

    assertThat(retried).containsExactly("s1", "s2");
  }

  @Test
  void aRetryThatSendsNothingSaysWhy() {
    pretendStalled(() -> "500");
    String answer =
        "{\"retried\": 0, \"notSent\": [{\"call\": \"c\", \"reason\": \"its key is too old\"}]}";
    page.route(
        "**/v1/admin/retry/**", route -> route.fulfill(new Route.FulfillOptions().setBody(answer)));
    part("tr", "checkout/s1").getByText("Retry").click();
    assertThat(page.locator("#toast")).isVisible();
    assertThat(page.locator("#toast").textContent())
        .isEqualTo("checkout/s1: c is not sent again, because its key is too old.");
  }

  @Test
  void dismissingAMessageThatHasGoneDoesNotClaimToDiscardIt() {
    String row =
        """
        {"stalled": [{"type": "wallet", "key": "gone", "what": "refused r1", "refused": "r1",
          "reason": "it is closed", "since": 0, "failures": 1}]}
        """;
    page.route(
        "**/v1/admin/stalled*", route -> route.fulfill(new Route.FulfillOptions().setBody(row)));
    signIn("adminToken");
    part("nav a", "Stalled").click();
    page.onceDialog(Dialog::accept);
    part("tr", "wallet/gone").getByText("Dismiss").click();
    assertThat(page.locator("#toast")).isVisible();
    assertThat(page.locator("#toast").textContent()).contains("no longer kept");
  }

  @Test
  void theResolveDialogShowsTheLatestReason() {
    AtomicReference<String> reason = new AtomicReference<>("500");
    pretendStalled(reason::get);
    reason.set("504, sent under c-charge");
    assertThat(part("tr", "checkout/s1")).containsText("c-charge");
    part("tr", "checkout/s1").getByText("Resolve").click();
    assertThat(page.locator("#resolve-reason").textContent()).contains("c-charge");

    reason.set("504, sent under c-charge and c-fee");
    assertThat(page.locator("#resolve-reason")).containsText("c-fee");
  }

  /** Chromium sends a request again if its connection closes with no answer, unseen by the page. */
  @Test
  void aCopyOfARetryOrAResolveGetsTheFirstAnswer() throws Exception {
    List<String> answers = new ArrayList<>();
    shop.client().send(new Stock.Restock(1), "twice");
    shop.setProviderFailing(true);
    try {
      shop.client().start(SAGA, "twice", Shop.cart("twice", "GB"));
      signIn("adminToken");
      part("nav a", "Stalled").click();
      var retry =
          page.waitForResponse(
              "**/v1/admin/retry/**",
              () -> part("tr", "checkout/twice").getByText("Retry").click());
      page.route(
          "**/v1/admin/resolve/**",
          route -> {
            answers.add(route.fetch().text());
            route.resume();
          });
      part("tr", "checkout/twice").getByText("Resolve").click();
      page.getByLabel("The service carried it out").check();
      page.getByLabel("Its result").fill("\"ch_found\"");
      page.locator("dialog button.primary").click();
      assertThat(page.locator("#toast")).containsText("Recorded the outcome");
      assertThat(answers).containsExactly("{}");

      // Nothing is stalled now, so a retry that ran again would count no work.
      assertThat(retry.text()).contains("\"retried\":1");
      assertThat(page.request().fetch(retry.request()).text()).isEqualTo(retry.text());
    } finally {
      shop.setProviderFailing(false);
    }
    shop.client().await(SAGA, "twice", WAIT);
  }

  /** Opens the page of a checkout whose charge is stalled, and the dialog that resolves that. */
  private String openResolveOnThePageOf(String id) throws Exception {
    shop.client().send(new Stock.Restock(1), id);
    shop.setProviderFailing(true);
    shop.client().start(SAGA, id, Shop.cart(id, "GB"));
    signIn("adminToken");
    find("checkout", id);
    Locator calls = part(".card", "Stalled calls");
    String key = calls.locator("code").textContent();
    calls.getByText("Resolve").click();
    assertThat(page.locator("#resolve-call")).hasText(key);
    return key;
  }

  private Locator offered() {
    return page.locator("dialog label:visible");
  }

  private void recordAtSecondLook(String choice) {
    page.getByLabel(choice).check();
    page.locator("dialog button.primary").click();
    assertThat(page.locator("dialog")).containsText("look the key up again");
    page.getByLabel("type that number").fill(page.locator("#resolve-attempt").textContent());
    record(choice);
  }

  private void record(String choice) {
    page.getByLabel(choice).check();
    page.locator("dialog button.primary").click();
    assertThat(page.locator("dialog")).isHidden();
  }

  @Test
  void noSecondPressPassesForASecondLook() throws Exception {
    List<String> sent = new ArrayList<>();
    page.onRequest(request -> sent.add(String.valueOf(request.postData())));
    try {
      openResolveOnThePageOf("hasty");
      Locator notApplied = page.getByLabel("Treat the call as refused");
      notApplied.check();
      page.keyboard().press("Enter");
      assertThat(page.locator("dialog")).containsText("The call is stopped");
      assertThat(notApplied).not().isChecked();
      page.keyboard().press("Enter");
      notApplied.check();
      page.keyboard().press("Enter");
      page.locator("dialog button.primary").dblclick();
      awaitRefreshes();
      assertThat(sent).noneMatch(body -> body.contains("afterAttempt"));

      page.getByLabel("The service carried it out").check();
      page.getByLabel("Its result").fill("\"ch_found\"");
      record("The service carried it out");
    } finally {
      shop.setProviderFailing(false);
    }
    assertThat(page.locator(".timeline li").last()).containsText("Completed");
  }

  @Test
  void aChoiceIsForgottenWhenItsCallGoesOnToAnotherAction() {
    pretendStalled(() -> "500");
    pretend("admin/calls/**", Map.of("choices", List.of("applied"), "handOvers", 0));
    part("tr", "checkout/s0").getByText("Resolve").click();
    Locator applied = page.getByLabel("The service carried it out");
    applied.check();

    pretend("admin/calls/**", Map.of("choices", List.of("applied"), "handOvers", 1));
    assertThat(page.locator("dialog .problem")).containsText("gone on to another action");
    assertThat(applied).not().isChecked();
    pretend("admin/resolve/**", Map.of());
    var sent =
        page.waitForRequest("**/v1/admin/resolve/**", () -> record("The service carried it out"));
    assertThat(sent.postData()).isEqualTo("{\"applied\":true,\"handOvers\":1}");
  }

  @Test
  void aSagasPageResolvesItsCallAndItsTimelineMarksWhatTheOperatorRecorded() throws Exception {
    try {
      String key = openResolveOnThePageOf("found");
      page.getByLabel("The service carried it out").check();
      assertThat(page.locator("#resolve-needs"))
          .containsText("its String as JSON, in the form \"a\"");
      assertThat(page.locator("#resolve-needs")).containsText("dev.skald.tidewell.Payments.Charge");
      assertThat(page.locator("#resolve-owner")).hasText("Step charge of checkout/found");
      page.getByLabel("Its result").fill("{}");
      page.locator("dialog button.primary").click();
      assertThat(page.locator("dialog .problem")).containsText("needs a result in the form");
      page.getByLabel("Its result").fill("\"ch_found\"");
      record("The service carried it out");

      Locator marked = part(".timeline li", "recorded by an operator");
      assertThat(marked).containsText("its call was applied");
      assertThat(marked).containsText(key);
      assertThat(part(".card", "Stalled calls")).hasCount(0);
    } finally {
      shop.setProviderFailing(false);
    }
    shop.client().await(SAGA, "found", WAIT);
  }

  @Test
  void anOpenDialogStopsOfferingARepeatOnceTheSagaIsBeingUndone() throws Exception {
    try {
      openResolveOnThePageOf("unwanted");
      assertThat(page.getByLabel("The service carried it out")).isVisible();
      shop.client().cancel(SAGA, "unwanted");

      assertThat(page.locator("#resolve-barred")).containsText("being undone");
      assertThat(offered()).containsText(new String[] {"carried it out", "as refused"});
      assertThat(offered()).hasCount(2);
      recordAtSecondLook("Treat the call as refused");
      assertThat(page.locator(".timeline li").last()).containsText("Everything is undone");
      assertThat(part(".timeline li", "recorded by an operator")).containsText("was not applied");
    } finally {
      shop.setProviderFailing(false);
    }
  }

  @Test
  void anUndoCanBeMadeAgainButNotTreatedAsRefusedAndNeedsNoResult() throws Exception {
    try {
      openResolveOnThePageOf("refund");
      shop.client().cancel(SAGA, "refund");
      page.getByLabel("The service carried it out").check();
      page.getByLabel("Its result").fill("\"ch_unknown\"");
      record("The service carried it out");
      Locator undo = part("tr", "undo of");
      String key = undo.locator("code").textContent();

      undo.getByText("Resolve").click();
      assertThat(offered()).hasCount(2);
      assertThat(offered()).containsText(new String[] {"carried it out", "same key"});
      assertThat(page.locator("#resolve-barred")).containsText("may yet apply");
      recordAtSecondLook("under the same key");
      assertThat(part(".timeline li", "made again under the same key")).containsText(key);
      awaitRefreshes();
      undo.getByText("Resolve").click();
      assertThat(page.locator("#resolve-call")).hasText(key);
      page.getByLabel("The service carried it out").check();
      assertThat(page.getByLabel("Its result")).isHidden();
      record("The service carried it out");
      assertThat(page.locator(".timeline li").last()).containsText("Everything is undone");
    } finally {
      shop.setProviderFailing(false);
    }
  }

  @Test
  void anUndoThatWasRefusedEveryTimeCanBeMadeAgainUnderANewKey() throws Exception {
    try {
      openResolveOnThePageOf("rekeyed");
      shop.client().cancel(SAGA, "rekeyed");
      // This stops the charge, so that the provider does not take it once it works.
      page.getByLabel("Treat the call as refused").check();
      page.locator("dialog button.primary").click();
      assertThat(page.locator("dialog")).containsText("The call is stopped");
    } finally {
      shop.setProviderFailing(false);
    }
    page.getByLabel("The service carried it out").check();
    page.getByLabel("Its result").fill("\"ch_unknown\"");
    record("The service carried it out");
    Locator undo = part("tr", "undo of");
    assertThat(undo).containsText("has no charge");
    String key = undo.locator("code").textContent();

    undo.getByText("Resolve").click();
    assertThat(offered()).hasCount(3);
    assertThat(offered()).containsText(new String[] {"carried it out", "same key", "new key"});
    recordBetweenAttempts("under a new key");
    assertThat(part(".timeline li", "made again under a new key")).containsText(key);
    assertThat(undo.locator("code")).not().hasText(key);

    undo.getByText("Resolve").click();
    record("The service carried it out");
    assertThat(page.locator(".timeline li").last()).containsText("Everything is undone");
  }

  /** A call is in doubt while an attempt is under way, which bars a new key for that moment. */
  private void recordBetweenAttempts(String choice) {
    Locator barred =
        page.locator("dialog[open] .problem").getByText(Pattern.compile("may yet apply|^Choose"));
    int tries = 0;
    do {
      page.getByLabel(choice).check();
      page.locator("dialog button.primary").click();
      assertThat(page.locator("dialog button.primary")).isEnabled();
    } while (barred.isVisible() && ++tries < 20);
    assertThat(page.locator("dialog")).isHidden();
  }

  /** Tidewell's provider may have late effects, so this pretends to be one that has none. */
  @Test
  void aNewKeyForACallInDoubtTakesASecondLook() {
    pretendStalled(() -> "500");
    pretend("admin/calls/**", Map.of("choices", List.of("newKey")));
    List<String> sent = new ArrayList<>();
    byte[] stopped =
        Json.write(
            Map.of(
                "status", 409, "title", "Conflict", "detail", "resolve it with --after-attempt 7"));
    page.route(
        "**/v1/admin/resolve/**",
        route -> {
          sent.add(route.request().postData());
          route.fulfill(
              sent.size() == 1
                  ? new Route.FulfillOptions().setStatus(409).setBodyBytes(stopped)
                  : new Route.FulfillOptions().setBody("{}"));
        });
    part("tr", "checkout/s0").getByText("Resolve").click();
    recordAtSecondLook("under a new key");

    assertThat(sent)
        .containsExactly(
            "{\"applied\":false,\"newKey\":true}",
            "{\"applied\":false,\"newKey\":true,\"afterAttempt\":7}");
  }

  private void recordRefusalOf(String saga) {
    part("tr", saga).getByText("Resolve").click();
    page.getByLabel("It did not, and never will. Treat").check();
    page.locator("dialog button.primary").click();
  }

  @Test
  void aResolveWhoseAnswerIsLostIsNotCalledAFailure() {
    pretendStalled(() -> "500");
    page.route("**/v1/admin/resolve/**", Route::abort);
    recordRefusalOf("checkout/s0");
    assertThat(page.locator("dialog .problem")).containsText("may have been recorded");
  }

  @Test
  void aSlowResolveReportsItsOwnOutcomeAndLeavesTheNextDialogAlone() {
    pretendStalled(() -> "500");
    List<Route> held = new ArrayList<>();
    page.route("**/v1/admin/resolve/**", held::add);
    recordRefusalOf("checkout/s0");
    page.waitForCondition(() -> !held.isEmpty());
    page.getByText("Close", new Page.GetByTextOptions().setExact(true)).click();
    part("tr", "checkout/s1").getByText("Resolve").click();

    held.getFirst().fulfill(new Route.FulfillOptions().setBody("{}"));
    assertThat(page.locator("#toast")).containsText("checkout/s0");
    assertThat(page.locator("dialog")).isVisible();
    assertThat(page.locator("dialog button.primary")).isEnabled();
  }

  @Test
  void anEmptiedLaterPageAndAnAddressWithoutAKeySayWhatTheyAre() {
    pretendStalled(() -> "500");
    page.evaluate("location.hash = '#/stalled/AAAAAAA'");
    assertThat(part(".card", "Stalled work")).containsText("Nothing more is stalled");
    page.evaluate("location.hash = '#/open/wallet'");
    assertThat(page.locator("main")).containsText("needs a type and a key");
  }

  @Test
  void aPausedHandlerShowsOnTheOverview() {
    Cli.succeed("pause", "customer", "track", "--dir", dir);
    try {
      signIn("adminToken");
      assertThat(page.locator("main")).containsText("skald resume customer track");
    } finally {
      Cli.succeed("resume", "customer", "track", "--dir", dir);
    }
    assertThat(page.locator("main")).not().containsText("skald resume");
  }

  @Test
  void aReadOnlyTokenIsOfferedNoActionsAndNoJournal() throws Exception {
    String token =
        Cli.succeed("token", "add", "help", "read:*", "inspect", "--dir", dir).out().strip();
    while (shop.cluster()
            .send(
                HttpRequest.newBuilder(URI.create(page.url()).resolve("/v1/token"))
                    .header("Authorization", "Bearer " + token))
            .status()
        != 200) {
      Thread.sleep(100);
    }
    page.getByLabel("Admin token").fill(token);
    page.keyboard().press("Enter");
    part("nav a", "Shards").click();
    page.waitForResponse("**/v1/admin/nodes", () -> {});
    page.waitForResponse("**/v1/admin/cluster*", () -> {});
    assertThat(page.getByText("n3 leader").first()).isVisible();
    assertThat(page.locator("main button")).hasCount(0);

    find("stock", MARKUP);
    assertThat(part(".card", "State")).containsText("available");
    assertThat(part(".card", "Journal")).containsText("lacks the scope journal:stock");
  }

  @Test
  void aNodeIsDrainedAndShardsStillShowAfterItsRemovalAndWhenUnreachable(@TempDir Path other)
      throws IOException {
    try (RealCluster small = RealCluster.up(other, "--shards", 2)) {
      page.navigate(small.description().at("/nodes/0/http").asString() + "/console#/shards");
      page.getByLabel("Admin token").fill(small.description().path("adminToken").asString());
      page.keyboard().press("Enter");
      Cli.succeed("add-node", "--dir", other);
      Locator n2 =
          part(".card", "Cores busy").locator("tr", new Locator.LocatorOptions().setHasText("n2"));
      page.onceDialog(Dialog::accept);
      n2.getByText("Drain").click();
      assertThat(n2).containsText("drained");

      Cli.succeed("remove-node", "n2", "--dir", other);
      page.locator("header").hover();
      assertThat(n2).hasCount(0);
      assertThat(page.getByText(Pattern.compile("^n[134] (leader|follower)$"))).hasCount(6);

      // As if every node that has the second shard were unreachable.
      page.route(
          "**/v1/admin/cluster*",
          route -> {
            JsonNode view = Json.tree(route.fetch().body());
            view.path("nodes")
                .forEach(
                    node ->
                        ((ArrayNode) node.path("shards"))
                            .removeIf(shard -> shard.path("shard").asInt() != 0));
            route.fulfill(new Route.FulfillOptions().setBody(view.toString()));
          });
      part("nav a", "Overview").click();
      assertThat(part(".tile", "Healthy nodes")).containsText("1 of 2 shards led");
      assertThat(part(".tile", "Stalled").locator("strong")).hasText("0+");
      assertThat(part(".card", "Stalled work")).containsText("1 of the shards did not answer");
      page.unrouteAll();
    }
  }

  @Test
  void aClusterOfSeveralPagesIsSummedUpByItsDirectory(@TempDir Path other) throws IOException {
    Cli.succeed(
        "init",
        "--dir",
        other,
        "--port",
        RealCluster.freePorts(),
        "--memory=768MiB",
        "--loops=1",
        "--shards=3");
    Path file = other.resolve("cluster.json");
    JsonNode description = Json.tree(Files.readAllBytes(file));
    for (JsonNode node : description.path("nodes")) {
      ((ArrayNode) node.path("command")).insert(1, "-Dskald.view.page=1");
    }
    Files.writeString(file, description.toString());
    try (RealCluster paged = new RealCluster(other)) {
      Cli.succeed("up", "--dir", other);
      page.navigate(description.at("/nodes/0/http").asString() + "/console");
      page.getByLabel("Admin token").fill(description.path("adminToken").asString());
      page.keyboard().press("Enter");
      Locator nodes = part(".card", "Cores busy");

      assertThat(part(".tile", "Healthy nodes").locator("strong")).hasText("3 of 3");
      assertThat(nodes.locator("td strong")).hasText(new String[] {"n1"});
      nodes.getByText("Later nodes").press("Enter");
      assertThat(nodes.locator("td strong")).hasText(new String[] {"n2"});

      paged.kill("n3");
      assertThat(nodes).containsText("unreachable");
      assertThat(part(".tile", "Healthy nodes").locator("strong")).hasText("2 of 3");
      assertThat(Cli.run("status", "--dir", other).out()).containsPattern("n3 .* unreachable");
      page.navigate("about:blank");
    }
  }

  @Test
  void aDeadNodeShowsAndThenReturns() throws IOException {
    signIn("adminToken");
    part("nav a", "Shards").click();
    assertThat(page.getByText("n3 leader").first()).isVisible();
    shop.cluster().kill("n3");
    assertThat(page.getByText("n3 unreachable")).hasCount(9);
    Cli.succeed("up", "--dir", dir);
    assertThat(page.getByText("healthy")).hasCount(3);
  }
}
