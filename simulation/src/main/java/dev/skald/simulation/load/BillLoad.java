package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.model.deploy.PlanRoutes;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Account;
import dev.skald.simulation.lab.Bill;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Cluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Sagas with time limits, fallbacks, rounds and a wait's condition, and a route among them. */
public final class BillLoad implements Load {
  private static final String TYPE = Bill.FIRST.name();
  private static final List<String> PAYMENTS = List.of("debit", "card", "spare", "loan");
  private static final int PAID = 7;

  private record Billing(SagaWatch saga, Bill bill) {}

  private final Client client;
  private final Dice dice;
  private final Cluster cluster;
  private final Provider provider;
  private final Post post;
  private final List<String> accounts;
  private final List<Billing> billings = new ArrayList<>();
  private long routedMicros = Long.MAX_VALUE;

  public BillLoad(Client client, Dice dice, Cluster cluster, Provider provider, Post post) {
    this.client = client;
    this.dice = dice;
    this.cluster = cluster;
    this.provider = provider;
    this.post = post;
    accounts = dice.keys("b", 4);
  }

  @Override
  public void act() {
    if (routedMicros == Long.MAX_VALUE && dice.chance(0.05)) {
      routedMicros = cluster.time().micros();
      client.persist(Request.cluster("route", TYPE, Json.write(new PlanRoutes.Target(1))));
    }
    Bill bill =
        new Bill(
            leg(0.7),
            card(),
            card(),
            leg(0.3),
            leg(0.2),
            dice.chance(0.3),
            leg(0.2),
            dice.chance(0.3));
    boolean mayRefuse =
        dice.hangs()
            || bill.loan().refuse()
            || bill.last().refuse()
            || List.of(bill.debit(), bill.loan(), bill.fee(), bill.last()).stream()
                .anyMatch(leg -> leg.flaw().times() > 0);
    String id = client.newName(TYPE);
    SagaWatch saga = new SagaWatch(client, dice, cluster.time(), TYPE, id, Bill.LIMIT, mayRefuse);
    billings.add(new Billing(saga, bill));
    saga.start(bill);
    for (int signals = bill.waits() ? dice.between(1, 3) : 0; signals > 0; signals--) {
      client.later(dice.between(0, dice.chance(0.5) ? 30 : 1500), () -> sendFailure(saga));
      client.later(
          dice.between(0, dice.chance(0.5) ? 60 : 2500), () -> saga.send(signal(id, PAID)));
    }
  }

  private void sendFailure(SagaWatch saga) {
    client.once(
        signal(saga.id(), -1),
        response ->
            Invariant.SAGAS_ARE_ATOMIC.require(
                response.status() != 200, () -> saga + " took a signal that does not match"));
  }

  private static Request signal(String id, int amount) {
    return Request.signal(TYPE, id, Bill.SIGNAL, Json.write(amount));
  }

  private String card() {
    return dice.chance(0.6) ? "declined" : "ok";
  }

  private Trip.Leg leg(double refusalChance) {
    return new Trip.Leg(dice.pick(accounts), dice.chance(refusalChance), dice.flaw(), dice.flaw());
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, billings.stream().map(Billing::saga).toList());
  }

  @Override
  public void audit() {
    Map<String, List<Account.Line>> lines =
        accounts.stream()
            .flatMap(account -> TripLoad.linesOf(client, account).stream())
            .collect(Collectors.groupingBy(Account.Line::saga));
    for (Billing billing : billings) {
      SagaWatch saga = billing.saga;
      List<Account.Line> its = lines.getOrDefault(saga.id(), List.of());
      saga.audit();
      auditEffects(saga, billing.bill, its);
      if (saga.completed()) {
        auditCompleted(saga, billing.bill, its);
      }
    }
    auditRoute();
  }

  private void auditEffects(SagaWatch saga, Bill bill, List<Account.Line> lines) {
    String payment = firstToAgree(bill);
    Map<String, Integer> standing = new HashMap<>();
    lines.forEach(line -> standing.merge(line.step(), line.undo() ? -1 : 1, Integer::sum));
    for (String tried : PAYMENTS) {
      String reference = Bill.reference(saga.id(), tried);
      Invariant.STEPS_APPLY_ONCE.require(
          PAYMENTS.indexOf(tried) <= PAYMENTS.indexOf(payment)
              || (provider.keys(reference).isEmpty() && !standing.containsKey(tried)),
          () -> saga + " fell back to " + tried + ", though " + payment + " never refused");
      provider
          .charges(reference)
          .forEach(charge -> standing.merge(tried, charge.stands() ? 1 : 0, Integer::sum));
    }
    standing.put("letter", post.letters(saga.id()));
    standing.values().removeIf(count -> count == 0);

    Map<String, Integer> expected = new HashMap<>();
    if (saga.completed()) {
      expected.putAll(
          Map.of(payment, 1, bill.fee().refuse() ? "waiver" : "fee", 1, "last", 1, "letter", 1));
      expected.putAll(
          bill.letterRefused() ? Map.of("letter", Bill.LETTER_ROUNDS, "dispute", 1) : Map.of());
    }
    Invariant.SAGAS_ARE_ATOMIC.requireEqual("What stands of " + saga, standing, expected);
  }

  private static String firstToAgree(Bill bill) {
    if (!bill.debit().refuse()) {
      return "debit";
    }
    return bill.card().equals("ok") ? "card" : bill.spare().equals("ok") ? "spare" : "loan";
  }

  private void auditCompleted(SagaWatch saga, Bill bill, List<Account.Line> lines) {
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The signal of " + saga,
        lines.stream().filter(line -> line.step().equals("last")).map(Account.Line::given).toList(),
        List.of(bill.waits() ? PAID : 0));
    List<Long> rounds = post.times(saga.id());
    for (int i = 1; i < rounds.size(); i++) {
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
          rounds.get(i) - rounds.get(i - 1) >= Bill.REST.toMillis(),
          () -> saga + " had its rounds at " + rounds);
    }
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(
        saga.result().asInt() == 2 || routedMicros <= saga.endSeenMicros(),
        () -> saga + " had the earlier plan, with no route to it");
  }

  private void auditRoute() {
    Trip.Leg leg = Trip.Leg.to(accounts.getFirst());
    byte[] plain = Json.write(new Bill(leg, "", "", leg, leg, false, leg, false));
    Request start = Request.start(TYPE, client.newName(TYPE), plain, 2000);
    int plan = routedMicros == Long.MAX_VALUE ? 2 : 1;
    // One that is held up has no result to tell by.
    Invariant.ACKNOWLEDGED_IS_DURABLE.requireEqual(
        "The plan of a new saga", client.askOk(start).path("result").asInt(plan), plan);
  }
}
