package dev.skald.simulation.load;

import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Bill;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Till;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sagas whose step and undo are chains of actions, some of which ask for a second effect. */
public final class TillLoad implements Load {
  static final String TYPE = Till.SAGA.name();

  private record Sale(SagaWatch saga, Till.Order order) {}

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Provider provider;
  private final Post post;
  private final List<Sale> sales = new ArrayList<>();

  public TillLoad(Client client, Dice dice, Timeline time, Provider provider, Post post) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.provider = provider;
    this.post = post;
  }

  /** The charges of both cards of that sale. */
  static List<Provider.Charge> charges(Provider provider, String sale) {
    return Stream.of("card", "spare")
        .flatMap(card -> provider.charges(Bill.reference(sale, card)).stream())
        .toList();
  }

  @Override
  public void act() {
    Till.Order order =
        new Till.Order(
            card(),
            card(),
            dice.chance(0.7),
            dice.pick(List.of(Till.Slip.values())),
            dice.chance(0.3) ? dice.between(1, 3) : 0);
    boolean mayRefuse =
        !order.kept()
            || !(order.card().equals("ok") || (order.spare().equals("ok") && order.slips() == 0));
    SagaWatch saga =
        new SagaWatch(client, dice, time, TYPE, client.newName(TYPE), Till.DEADLINE, mayRefuse);
    sales.add(new Sale(saga, order));
    saga.start(order);
  }

  private String card() {
    return dice.chance(0.4) ? "declined" : "ok";
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, sales.stream().map(Sale::saga).toList());
  }

  @Override
  public void audit() {
    sales.forEach(sale -> audit(sale.saga, sale.order));
  }

  private void audit(SagaWatch saga, Till.Order order) {
    saga.audit();
    String id = saga.id();
    Invariant.STEPS_APPLY_ONCE.require(
        !order.card().equals("ok") || provider.keys(Bill.reference(id, "spare")).isEmpty(),
        () -> saga + " tried its spare card, though the first was never declined");
    List<Provider.Charge> charges = charges(provider, id);
    List<String> standing =
        charges.stream().filter(Provider.Charge::stands).map(Provider.Charge::id).toList();
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The charges that stand of " + saga,
        standing,
        saga.completed() ? List.of(saga.result().asString()) : List.of());
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The receipts and credit notes of " + saga,
        List.of(post.letters(Till.receipt(id)), post.letters(Till.creditNote(id))),
        List.of(charges.size(), charges.size() - standing.size()));
  }
}
