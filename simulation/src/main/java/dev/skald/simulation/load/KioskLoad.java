package dev.skald.simulation.load;

import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Kiosk;
import dev.skald.simulation.lab.Post;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sagas whose reads may never be answered, and whose payments may say that they sent nothing. */
public final class KioskLoad implements Load {
  static final String TYPE = Kiosk.SAGA.name();

  private record Sale(SagaWatch saga, Kiosk.Order order) {}

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Post post;
  private final List<Sale> sales = new ArrayList<>();

  public KioskLoad(Client client, Dice dice, Timeline time, Post post) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.post = post;
  }

  @Override
  public void act() {
    List<Kiosk.Mishap> mishaps =
        Stream.generate(() -> dice.chance(0.8) ? Kiosk.Mishap.NOT_SENT : Kiosk.Mishap.ANSWER_LOST)
            .limit(dice.chance(0.5) ? dice.between(1, 7) : 0)
            .toList();
    Kiosk.Order order = new Kiosk.Order(answer(0.6), answer(0.3), mishaps, dice.chance(0.8));
    SagaWatch saga =
        new SagaWatch(
            client, dice, time, TYPE, client.newName(TYPE), Kiosk.DEADLINE, !order.kept());
    sales.add(new Sale(saga, order));
    saga.start(order);
  }

  private Kiosk.Answer answer(double trouble) {
    return dice.chance(trouble) ? dice.pick(List.of(Kiosk.Answer.values())) : Kiosk.Answer.AT_ONCE;
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, sales.stream().map(Sale::saga).toList());
  }

  @Override
  public void audit() {
    sales.forEach(sale -> audit(sale.saga, sale.order));
  }

  private void audit(SagaWatch saga, Kiosk.Order order) {
    saga.audit();
    int payments = post.letters(saga.id());
    Invariant.STEPS_APPLY_ONCE.require(payments <= 1, () -> saga + " has paid under two keys");
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The payments of " + saga + ", less its refunds,",
        payments - post.letters(Kiosk.refund(saga.id())),
        saga.completed() ? 1 : 0);
    if (saga.completed()) {
      int score = saga.result().asInt();
      Invariant.SAGAS_ARE_ATOMIC.require(
          order.price().comes()
              && (score == Kiosk.DEFAULT_SCORE || (score == Kiosk.SCORE && order.score().comes())),
          () -> saga + " has completed with the score " + score + ", for " + order);
    }
  }
}
