package dev.skald.simulation.load;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Delivery;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.webhook.EventDelivery;
import dev.skald.core.webhook.RouteNames;
import dev.skald.core.webhook.WebhookEvent;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.wire.Format;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Purse;
import dev.skald.simulation.lab.Sale;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A provider that posts payments for sales, with repeats. Its copies meet two builds, whose
 * fallbacks go to different purses. Each payment must be used, given back or listed, and never be
 * taken twice.
 */
public final class WebhookLoad implements Load {
  private static final String TYPE = Sale.SAGA.name();
  private static final String ROUTE = "psp";
  private static final String CALLER = Offer.CALLER + ROUTE;
  private static final KeptKeys ALWAYS_A_LEDGER = new KeptKeys(0, 0, 0);

  /** Its sale may never start, and the two builds can hinder each other. */
  private static final int MOST_TRIES = 30;

  private static final class Payment {
    final String id;
    final SagaWatch sale;
    boolean acknowledged;

    Payment(String id, SagaWatch sale) {
      this.id = id;
      this.sale = sale;
    }
  }

  private final Client client;
  private final Dice dice;
  private final Cluster cluster;
  private final Catalog catalog;
  private final List<String> purses;
  private final List<SagaWatch> sales = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();

  public WebhookLoad(Client client, Dice dice, Cluster cluster) {
    this.client = client;
    this.dice = dice;
    this.cluster = cluster;
    catalog = new Catalog(cluster.app());
    purses = dice.keys("purse", 4);
  }

  @Override
  public void act() {
    SagaWatch sale =
        new SagaWatch(client, dice, cluster.time(), TYPE, client.newName("sale"), Sale.WAIT, true);
    sales.add(sale);
    sale.start(new Sale(dice.pick(purses), dice.chance(0.3), dice.chance(0.3), dice.chance(0.3)));
    for (int left = dice.chance(0.2) ? 2 : 1; left > 0; left--) {
      Payment payment = new Payment(client.newName("payment"), sale);
      payments.add(payment);
      for (int copies = dice.between(1, 3); copies > 0; copies--) {
        client.later(dice.between(0, dice.chance(0.6) ? 40 : 1500), () -> post(payment, 1));
      }
    }
  }

  private void post(Payment payment, int tries) {
    boolean repeat = payment.acknowledged;
    new EventDelivery(
            eventOf(payment, dice.chance(0.8) ? 0 : purses.size() - 1),
            (request, then) -> client.once(request, then),
            response -> {
              check(payment, repeat, response);
              payment.acknowledged |= response.status() == 200;
              if (response.status() != 200 && tries < MOST_TRIES) {
                client.soon(() -> post(payment, tries + 1));
              }
            })
        .start(ALWAYS_A_LEDGER, writesFormat7(), null);
  }

  private boolean writesFormat7() {
    return cluster.nodes().stream()
        .anyMatch(node -> node.up() && node.host().clusterMap().agreement().writes(Format.V7));
  }

  private static void check(Payment payment, boolean repeat, Response response) {
    int status = response.status();
    Invariant.REPEATS_ARE_HARMLESS.require(
        status == 200 || status == 429 || status == 503 || (status == 404 && !repeat),
        () -> payment.id + " for " + payment.sale + " was answered " + status);
  }

  private WebhookEvent eventOf(Payment payment, int build) {
    SagaModel plan = requireNonNull(catalog.saga(TYPE));
    var signal =
        new Request.Signal(
            catalog.address(TYPE, payment.sale.id()),
            Sale.PAID,
            plan.codecFor(Sale.PAID, payment.id).toStore(payment.id),
            CALLER,
            false,
            Sale.SAGA.version(),
            null,
            null);
    var credit = new Purse.Credit(payment.id);
    Handler handler = catalog.handlerOf(credit);
    var call =
        new Request.Invoke(
            catalog.address(handler.owner(), purses.get(build)),
            handler.name(),
            handler.codec().toStore(credit),
            payment.id,
            "",
            "",
            CALLER);
    return new WebhookEvent(
        ROUTE,
        new RouteNames(List.of(ROUTE), List.of()),
        new Delivery.Source(payment.id, Timeline.START),
        build,
        List.of(new WebhookEvent.ToSaga(signal, 0), new WebhookEvent.ToObject(call, 0)));
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, sales);
  }

  @Override
  public void audit() {
    sales.forEach(SagaWatch::audit);
    List<String> returned =
        client.states("purse", purses, Purse.class).stream()
            .flatMap(purse -> purse.returned().stream())
            .toList();
    List<String> listed =
        client.stalled().stream()
            .filter(row -> row.path("type").asString().equals(TYPE))
            .map(row -> row.path("body").asString())
            .toList();
    for (Payment payment : payments) {
      boolean used =
          payment.sale.completed() && payment.sale.result().asString().equals(payment.id);
      int settled = (used ? 1 : 0) + Collections.frequency(returned, payment.id);
      String which = payment.id + " for " + payment.sale;
      Invariant.STEPS_APPLY_ONCE.require(
          settled <= 1, () -> which + " was used or given back " + settled + " times");
      Invariant.ACKNOWLEDGED_IS_DURABLE.require(
          !payment.acknowledged || settled == 1 || listed.contains(payment.id),
          () -> which + " was acknowledged, but is not used, given back or listed");
      Invariant.SAGAS_ARE_ATOMIC.require(
          !(used && listed.contains(payment.id)), () -> which + " was used, yet is listed");
    }
  }
}
