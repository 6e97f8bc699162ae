package dev.skald.marketplace.demo;

import dev.skald.api.Index;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.client.FeedPage;
import dev.skald.client.IndexPage;
import dev.skald.client.SagaStatus;
import dev.skald.client.SagaStatus.Phase;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.marketplace.Fee;
import dev.skald.marketplace.Listing;
import dev.skald.marketplace.Order;
import dev.skald.marketplace.Payroll;
import dev.skald.marketplace.Purchase;
import dev.skald.marketplace.Seller;
import dev.skald.marketplace.Ticket;
import dev.skald.marketplace.Wallet;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Uses each feature on a running cluster, and throws at the first answer that is wrong. */
record Tour(
    SkaldClient skald, LocalCluster cluster, FakePartners partners, Collection<String> spans) {
  private static final Duration WAIT = Duration.ofMinutes(2);
  private static final long DEPOSIT = 5_000;
  private static final long FEE = 900;
  private static final int MUGS = 150;
  private static final int ANVILS = 10;
  private static final int RUSH = 200;
  private static final Purchase MUG = new Purchase("mug", 1);
  private static final Purchase ANVIL = new Purchase("anvil", 1);
  private static final Purchase TWO_ANVILS = new Purchase("anvil", 2);

  void run() throws Exception {
    var changes =
        new Feed<>(
            skald.feedCursors(Listing.class), cursor -> skald.changes(Listing.class, cursor, 100));
    var outcomes =
        new Feed<>(
            skald.feedCursors(Order.SAGA), cursor -> skald.outcomes(Order.SAGA, cursor, 100));
    skald.send(new Wallet.Deposit(DEPOSIT), "ada");
    skald.send(new Listing.Open("potter", 1_000, MUGS), "mug");
    skald.send(new Listing.Open("smith", 30_000, ANVILS), "anvil");
    skald.send(new Listing.Open("closed", 2_000, 1), "hat");

    childrenAndFallbacks();
    timeLimit();
    refusedDelivery();
    routeBack();
    killANode();
    finishTheReview();
    payroll();
    audit(changes, outcomes);
    System.out.println("\nEvery answer was right.");
  }

  private void childrenAndFallbacks() {
    System.out.println("\nOrders from several sellers");
    expect(
        "the wallet pays",
        3_000L,
        buy("ada:small", "visa", MUG, new Purchase("hat", 1)).result(Long.class));
    expect(
        "the card pays when the wallet can't",
        31_000L,
        buy("ada:large", "visa", MUG, ANVIL).result(Long.class));
    expect(
        "with a declined card",
        Phase.COMPENSATED,
        buy("ada:declined", "declined", MUG, ANVIL).phase());
    expect("in the bank", 31_000L, partners.balance());
  }

  private void timeLimit() throws InterruptedException {
    System.out.println("\nThe bank takes the money, and does not answer");
    skald.start(Order.SAGA, "ada:slow", order("slow", ANVIL));
    await("an anvil is held", () -> skald.state(Listing.class, "anvil").held() == 1);
    await("the time limit frees it", () -> skald.state(Listing.class, "anvil").held() == 0);
    partners.wakeUp();
    System.out.println("  " + skald.await(Order.SAGA, "ada:slow", WAIT).reason().orElseThrow());
    expect("in the bank, after the reversal", 31_000L, partners.balance());
  }

  private void refusedDelivery() throws InterruptedException, Refusal {
    System.out.println("\nThe courier refuses a paid order");
    Order lost = new Order("ada", "visa", "nowhere", List.of(MUG));
    expect("the order", Phase.COMPLETED, skald.run(Order.SAGA, "ada:lost", lost, WAIT).phase());
    await("it has an open ticket", () -> find(Ticket.OPEN).containsKey("ada:lost"));
    skald.send(new Ticket.Close(), "ada:lost");
    await("the closed ticket leaves the index", () -> find(Ticket.OPEN).isEmpty());
  }

  private void routeBack() throws IOException, InterruptedException {
    System.out.println("\nNew orders go back to the first plan, while one awaits review");
    // In a real program, OpenTelemetry's instrumentation makes the caller's span.
    Span caller =
        Span.wrap(
            SpanContext.create(
                "1".repeat(32), "2".repeat(16), TraceFlags.getSampled(), TraceState.getDefault()));
    Runnable start = () -> skald.start(Order.SAGA, "ada:reviewed", order("visa", TWO_ANVILS));
    Context.current().with(caller).wrap(start).run();
    await(
        "the index lists it", () -> findSagas(Order.WAITING, "review").containsKey("ada:reviewed"));
    cluster.skald("route", "order", "--plan=1");
    expect("the next large order", Phase.COMPLETED, buy("ada:routed", "visa", TWO_ANVILS).phase());
    cluster.skald("route", "order", "--clear");
  }

  private void killANode() throws IOException, InterruptedException {
    System.out.println("\nA node is killed during a rush for mugs, and between a fee's rounds");
    Saga<Fee, Boolean> fee = Fee.saga(Demo.GRACE);
    skald.start(fee, "may", new Fee("declined", "visa", FEE));
    await(
        "the fee's next round is due",
        () -> skald.inspect(fee, "may").flatMap(SagaStatus::nextRoundAt).isPresent());
    List<CompletableFuture<SagaStatus>> rush = new ArrayList<>();
    for (int i = 0; i < RUSH; i++) {
      rush.add(skald.async().run(Order.SAGA, "ada:rush-" + i, order("visa", MUG), WAIT));
      if (i == RUSH / 2) {
        rush.getFirst().join(); // So that the others are well under way.
        cluster.kill("n1");
        System.out.println(
            "  n1 is killed, with orders open: "
                + rush.stream().filter(run -> !run.isDone()).count());
      }
      Thread.sleep(5);
    }
    expect("every order ends", true, rush.stream().allMatch(run -> run.join().ended()));
    await("mugs are sold out", () -> find(Listing.SOLD_OUT, "potter").containsKey("mug"));
    expect(
        "the spare card pays the fee", true, skald.await(fee, "may", WAIT).result(Boolean.class));
    cluster.skald("up");
  }

  private void finishTheReview() throws InterruptedException {
    System.out.println("\nThe review ends");
    try {
      skald.signal(Order.SAGA, "ada:reviewed", "review", Order.Verdict.PENDING);
      throw new IllegalStateException("A pending verdict was taken");
    } catch (SkaldException passedOver) {
      expect("a pending verdict is passed over", 409, passedOver.status());
    }
    skald.signal(Order.SAGA, "ada:reviewed", "review", Order.Verdict.APPROVED);
    expect("once approved", Phase.COMPLETED, skald.await(Order.SAGA, "ada:reviewed", WAIT).phase());
    String child = Order.SAGA.childId("ada:reviewed", "buy", "anvil");
    await("its trace has " + child, () -> spans.stream().anyMatch(batch -> batch.contains(child)));
  }

  private void payroll() throws InterruptedException {
    System.out.println("\nThe sellers are paid");
    await("three are owed money", () -> find(Seller.OWED).size() == 3);
    List<Payroll.Share> shares = new ArrayList<>();
    find(Seller.OWED).forEach((key, seller) -> shares.add(new Payroll.Share(key, seller.cents())));
    expect(
        "one undoes all",
        "payout/first~payroll.pay.closed: the account is closed",
        skald.run(Payroll.SAGA, "first", new Payroll(shares), WAIT).reason().orElseThrow());
    shares.removeIf(share -> share.seller().equals("closed"));
    expect(
        "without that one",
        Phase.COMPLETED,
        skald.run(Payroll.SAGA, "second", new Payroll(shares), WAIT).phase());
    await("only that one is still owed", () -> find(Seller.OWED).keySet().equals(Set.of("closed")));
  }

  private void audit(Feed<FeedPage.Change<Listing>> changes, Feed<FeedPage.Ended> outcomes)
      throws IOException, InterruptedException {
    System.out.println("\nThe audit");
    long owed =
        skald.state(Wallet.class, "ada").cents() + skald.state(Seller.class, "closed").cents();
    expect("the marketplace keeps only its fee", FEE, DEPOSIT + partners.balance() - owed);

    Map<String, Listing> mirror = new HashMap<>();
    changes
        .poll()
        .forEach(change -> change.state().ifPresent(now -> mirror.put(change.key(), now)));
    expect(
        "mugs in the feed",
        new Listing("potter", 1_000, 0, 0),
        Objects.requireNonNull(mirror.get("mug")));
    expect(
        "anvils in the feed",
        new Listing("smith", 30_000, ANVILS - 5, 0),
        Objects.requireNonNull(mirror.get("anvil")));

    List<String> completed =
        outcomes.poll().stream()
            .filter(ended -> ended.status().phase() == Phase.COMPLETED)
            .map(FeedPage.Ended::id)
            .toList();
    expect(
        "completed orders in the feed, one for each delivery or ticket",
        partners.deliveries() + 1,
        completed.size());
    await(
        "the index has the same",
        () -> findSagas(Order.BY_BUYER, "ada", "completed").keySet().equals(Set.copyOf(completed)));

    expect(
        "the potter's sales in the export",
        (long) MUGS,
        Pattern.compile("~order\\.buy\\.mug")
            .matcher(cluster.skald("export", "seller"))
            .results()
            .count());
    System.out.println("  metrics, less what n1 had counted before it was killed:");
    cluster
        .metrics()
        .lines()
        .filter(line -> line.startsWith("skald_saga_seconds_count") && line.contains("\"order\""))
        .forEach(line -> System.out.println("    " + line));
  }

  private SagaStatus buy(String id, String card, Purchase... lines) {
    return skald.run(Order.SAGA, id, order(card, lines), WAIT);
  }

  private static Order order(String card, Purchase... lines) {
    return new Order("ada", card, "home", List.of(lines));
  }

  private <S extends Record> Map<String, S> find(Index<S> index, String... values) {
    return allPages(cursor -> skald.find(index, List.of(values), cursor, 100));
  }

  private Map<String, SagaStatus> findSagas(Index<Void> index, String... values) {
    return allPages(cursor -> skald.findSagas(index, List.of(values), cursor, 100));
  }

  private static <T> Map<String, T> allPages(Function<String, IndexPage<T>> pageAt) {
    Map<String, T> found = new TreeMap<>();
    Optional<String> cursor = Optional.of(IndexPage.FIRST);
    while (cursor.isPresent()) {
      IndexPage<T> page = pageAt.apply(cursor.get());
      found.putAll(page.found());
      cursor = page.next();
    }
    return found;
  }

  private static void expect(String what, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException(what + ": expected " + expected + ", but got " + actual);
    }
    System.out.println("  " + what + ": " + actual);
  }

  /** Waits for what follows a moment later, as an index follows a write. */
  private static void await(String what, BooleanSupplier condition) throws InterruptedException {
    Instant giveUp = Instant.now().plus(WAIT);
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(giveUp)) {
        throw new IllegalStateException("Gave up waiting until " + what);
      }
      Thread.sleep(50);
    }
    System.out.println("  " + what);
  }
}
