package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.request.Request;
import dev.skald.core.state.Table;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Network;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Steps, replies and undos that pass each other. The saga is on shard 0, and its object on shard 1.
 */
class LateMessagesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aParcelThatOvertakesAnotherIsAskedForAgainAtOnce(int attempt) {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          String hearer = stage.keyOn(1, "relay");
          Network.Trap held = stage.trap(0, 1, Lane.EVENTS);
          stage.call("relay", sender, new Relay.Emit(hearer, 1, Flaw.NONE, 0));
          stage.call("relay", sender, new Relay.Emit(hearer, 1, Flaw.NONE, 0));
          assertThat(stage.time.runUntil(() -> held.caught().size() == 2 * attempt, 1000)).isTrue();
          held.open();

          stage.network.deliver(held.caught().get(1));
          stage.network.deliver(held.caught().get(0));
          // The sender's own patience is 400 ms.
          stage.time.runFor(150);

          assertThat(stage.client.state("relay", hearer, Relay.class).heard())
              .containsEntry(sender, 2);
        });
  }

  @Test
  void aStepDelayedPastCompensationRestartsAndRetentionHasNoEffect() {
    Stage.play(
        2,
        stage -> {
          String id = stage.keyOn(0, "trip");
          String account = stage.keyOn(1, "account");
          Network.Trap steps = stage.trap(0, 1, Lane.STEPS);
          stage.startTrip(id, account);
          assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("compensated");

          stage.blackout();
          stage.time.skip(Duration.ofDays(400).toMillis());
          stage.time.runFor(1000);
          stage.append(stage.keyOn(0, "tape"), 1, 10);
          stage.append(stage.keyOn(1, "tape"), 1, 10);
          FinalState.awaitCheckpoints(stage.cluster);
          stage.blackout();
          assertThat(stage.client.ask(Request.inspect("trip", id)).status()).isEqualTo(410);
          assertThat(stage.storedRows(1, Table.STEP_KEY)).as("fences").isEqualTo(1);

          steps.open();
          stage.finish();
          assertThat(stage.effects(account)).isEmpty();

          // The fence is gone now, and the first copy of the step is still on its way.
          Network.Frame first = steps.caught().getFirst();
          stage.network.deliver(
              new Network.Frame(
                  first.from(), stage.leader(1).index(), first.kind(), first.bytes()));
          stage.time.runFor(1000);
          stage.finish();
          assertThat(stage.effects(account)).isEmpty();
        });
  }

  @Test
  void aStepWhoseReplyIsLostPastTheDeadlineIsUndoneOnceBeforeTheSagaEnds() {
    Stage.play(
        2,
        stage -> {
          String id = stage.keyOn(0, "trip");
          String account = stage.keyOn(1, "account");
          Network.Trap replies = stage.trap(1, 0, Lane.URGENT);
          Network.Trap undos = stage.trap(0, 1, Lane.URGENT);
          stage.startTrip(id, account);
          stage.time.runFor(10 * Trip.DEADLINE.toMillis());
          assertThat(stage.effects(account)).containsExactly("first");
          assertThat(stage.status(Trip.DIRECT, id)).isEqualTo("compensating");

          undos.open();
          undos.caught().forEach(stage.network::deliver);
          stage.time.runFor(5000);
          assertThat(stage.effects(account)).containsExactly("first", "undo first");
          assertThat(stage.status(Trip.DIRECT, id)).isEqualTo("compensating");

          replies.open();
          replies.caught().forEach(stage.network::deliver);
          assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("compensated");
          stage.finish();
          assertThat(stage.effects(account)).containsExactly("first", "undo first");
        });
  }

  @Test
  void anUndoOfAStepThatNeverRanOnAnUnusedObjectGivesNoCreditAndEnds() {
    Stage.play(
        2,
        stage -> {
          String id = stage.keyOn(0, "checkout");
          String sku = stage.keyOn(0, "stock");
          String customer = stage.keyOn(1, "wallet");
          Network.Trap debits = stage.trap(0, 1, Lane.STEPS);
          stage.start(Checkout.SAGA, id, stage.cart(sku, customer, 0));

          assertThat(stage.awaitEnd(Checkout.SAGA, id)).isEqualTo("compensated");
          assertThat(debits.caught()).isNotEmpty();
          assertThat(stage.stalled()).isEmpty();
          assertThat(stage.client.state("wallet", customer, Wallet.class))
              .isEqualTo(new Wallet(0, 0));

          stage.call("wallet", customer, new Wallet.Deposit(500));
          debits.open();
          stage.finish();
          assertThat(stage.client.state("wallet", customer, Wallet.class))
              .isEqualTo(new Wallet(500, 0));
          assertThat(stage.client.state("stock", sku, Stock.class)).isEqualTo(new Stock(5, 0));
        });
  }
}
