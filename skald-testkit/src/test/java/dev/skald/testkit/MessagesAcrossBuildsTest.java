package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.host.RestoreCheck;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Store;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.UpgradeCheck;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.storage.Exports;
import dev.skald.testkit.storage.SimStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** The check before an upgrade counts messages that no handler has taken yet. */
class MessagesAcrossBuildsTest {
  record Till(long cents) {
    @Exposed
    record Pay(String to, long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.send(new Credit(cents), to);
        return new Till(till.cents - cents);
      }
    }

    record Credit(long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) throws Refusal {
        if (cents > 100) {
          throw new Refusal("too much");
        }
        return new Till(till.cents + cents);
      }
    }
  }

  record ClosedTill(long cents) {}

  private static final App BEFORE = App.named("shop").object("till", new Till(0));
  private static final App AFTER = App.named("shop").object("till", new ClosedTill(0));

  @Test
  void aBuildThatCouldNotTakeAMessageOnItsWayIsRefused() {
    Cluster cluster = new Cluster(BEFORE, new Layout(3, 1, 3, Settings.DEFAULT), 1, null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, Set.of(), 1000));
    cluster.time().runUntil(cluster::healthy, 60_000);
    Network.Trap parcels = cluster.network().trap(frame -> frame.kind() == Frames.Kind.PARCEL);
    for (int i = 0; i < 10; i++) {
      caller.expectSuccess(
          Request.invoke("till", "a", "pay", Json.write(new Till.Pay("b" + i, 1)), "k" + i));
    }
    Deployment deployment = new Deployment(cluster, caller, AFTER);
    Runnable check = () -> deployment.check(new Catalog(AFTER).manifest(), false);

    assertThatThrownBy(check::run)
        .isInstanceOf(UpgradeCheck.Refused.class)
        .hasMessageContaining("handler till.credit");

    parcels.open();
    check.run();
  }

  @Test
  void aMigrationThatRanDuringARollIsNotForgottenUnlessThatWasForced() {
    App migrating =
        BEFORE.migration(Till.Credit.class, Till.class, old -> new Till.Credit(old.cents));
    Cluster cluster = new Cluster(BEFORE, new Layout(3, 1, 3, Settings.DEFAULT), 1, null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, Set.of(), 1000));
    cluster.time().runUntil(cluster::healthy, 60_000);
    Deployment deployment = new Deployment(cluster, caller, AFTER);
    Runnable check = () -> deployment.check(new Catalog(AFTER).manifest(), false);
    check.run();
    new Deployment(cluster, caller, migrating).nextNode();
    cluster.time().runFor(10_000);
    deployment.finish();

    assertThatThrownBy(check::run).hasMessageContaining("lacks migration 1");
  }

  @Test
  void aBuildThatCouldNotTakeARefusedMessageAgainIsRefused() throws Refusal {
    Sim sim = Sim.of(BEFORE);
    sim.send(new Till.Pay("b", 500), "a");
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.refusedMessages()).hasSize(1);

    assertThatThrownBy(() -> sim.upgrade(AFTER)).hasMessageContaining("handler till.credit");
  }

  record Scales() {
    record Grams(long grams) {}

    @Exposed
    record Weigh() implements Command<Scales, Grams> {
      @Override
      public Reply<Scales, Grams> apply(Scales scales, Turn<Scales> turn) {
        return turn.reply(scales, new Grams(1000));
      }
    }

    static final Saga<Boolean, Grams> SHIP =
        Saga.of(
            "ship",
            Boolean.class,
            plan -> {
              plan.pointOfNoReturn();
              var weight = plan.finish("weigh", (in, done) -> new Scales.Weigh().to("s"));
              plan.finish("pay", (in, done) -> new Till.Credit(500).to("t"));
              return weight;
            });
  }

  record NextScales() {
    record Kilos(long kilos) {}

    @Exposed
    record Weigh() implements Command<NextScales, Kilos> {
      @Override
      public Reply<NextScales, Kilos> apply(NextScales scales, Turn<NextScales> turn) {
        return turn.reply(scales, new Kilos(1));
      }
    }

    static final Saga<Boolean, Kilos> SHIP =
        Saga.of(
            "ship",
            Boolean.class,
            plan -> {
              plan.pointOfNoReturn();
              var weight = plan.finish("weigh", (in, done) -> new NextScales.Weigh().to("s"));
              plan.finish("pay", (in, done) -> new Till.Credit(500).to("t"));
              return weight;
            });
  }

  @Test
  void aBuildThatCouldNotReadACommandsResultInARunningSagaIsRefused() {
    Sim sim = Sim.of(BEFORE.object("scales", new Scales()).saga(Scales.SHIP));
    sim.start(Scales.SHIP, "s", true);
    sim.advance(Duration.ofSeconds(1));
    App renaming = BEFORE.object("scales", new NextScales()).saga(NextScales.SHIP);

    assertThatThrownBy(() -> sim.upgrade(renaming)).hasMessageContaining("scales.weigh");
  }

  @Test
  void aCommandsResultMayChangeWhileNoSagaHoldsIt() throws Refusal {
    Sim sim = Sim.of(BEFORE.object("scales", new Scales()).saga(Scales.SHIP));
    sim.call(new Scales.Weigh(), "s");

    Deployment deployment =
        sim.deploy(BEFORE.object("scales", new NextScales()).saga(NextScales.SHIP));

    assertThat(sim.call(new Scales.Weigh(), "s")).isEqualTo(new Scales.Grams(1000));
    deployment.finish();
    assertThat(sim.call(new NextScales.Weigh(), "s")).isEqualTo(new NextScales.Kilos(1));
  }

  @Test
  void aSagaThatStartsDuringTheRollGetsACommandsResultInItsNewForm() {
    Saga<Boolean, Scales.Grams> before = weighing(new Scales.Weigh());
    Saga<Boolean, NextScales.Kilos> after = weighing(new NextScales.Weigh());
    Sim sim = Sim.of(BEFORE.object("scales", new Scales()).saga(before));
    Deployment deployment = sim.deploy(BEFORE.object("scales", new NextScales()).saga(after));
    sim.start(before, "s", true);
    sim.advance(Duration.ofSeconds(1));
    deployment.finish();
    sim.advance(Duration.ofMinutes(1));

    assertThat(sim.saga(after, "s").result(NextScales.Kilos.class))
        .isEqualTo(new NextScales.Kilos(1));
  }

  private static <R> Saga<Boolean, R> weighing(Command<?, R> weigh) {
    return Saga.of(
        "weighing",
        Boolean.class,
        plan -> {
          plan.pointOfNoReturn();
          return plan.finish("weigh", (in, done) -> weigh.to("s"));
        });
  }

  @Test
  void aRunningSagaHoldsUpNoBuildThatReadsItsCommandsResult() {
    App app = BEFORE.object("scales", new Scales()).saga(Scales.SHIP);
    Sim sim = Sim.of(app);
    sim.start(Scales.SHIP, "s", true);
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(
        BEFORE
            .object("scales", new NextScales())
            .saga(NextScales.SHIP)
            .migration(
                NextScales.Kilos.class,
                Scales.Grams.class,
                old -> new NextScales.Kilos(old.grams / 1000)));
  }

  record Depot() {
    enum Carrier {
      POST
    }

    record Label(Carrier carrier) {}

    record Print() implements Command<Depot, Label> {
      @Override
      public Reply<Depot, Label> apply(Depot depot, Turn<Depot> turn) {
        return turn.reply(depot, new Label(Carrier.POST));
      }
    }
  }

  record NextDepot() {
    enum NextCarrier {
      POST,
      DRONE
    }

    record NextLabel(NextCarrier carrier) {}

    record Print() implements Command<NextDepot, NextLabel> {
      @Override
      public Reply<NextDepot, NextLabel> apply(NextDepot depot, Turn<NextDepot> turn) {
        return turn.reply(depot, new NextLabel(NextCarrier.POST));
      }
    }
  }

  private static <R> Saga<Boolean, R> sendingTwice(Command<?, R> command, Duration between) {
    return Saga.of(
        "twice",
        Boolean.class,
        plan -> {
          plan.pointOfNoReturn();
          plan.finish("out", (in, done) -> command.to("s"));
          plan.awaitSignalOrContinue("packed", Boolean.class, between);
          return plan.finish("back", (in, done) -> command.to("s"));
        });
  }

  @Test
  void aConstantInACommandsResultMayNotGoWhileASagaHoldsOne() {
    Saga<Boolean, Depot.Label> narrow = sendingTwice(new Depot.Print(), Duration.ofDays(3));
    Saga<Boolean, NextDepot.NextLabel> wide =
        sendingTwice(new NextDepot.Print(), Duration.ofDays(3));
    App without = BEFORE.object("depot", new Depot()).saga(narrow);
    App with = BEFORE.object("depot", new NextDepot()).saga(wide);
    Sim added = Sim.of(without);
    added.upgrade(with);
    Sim always = Sim.of(with);
    for (Sim sim : List.of(added, always)) {
      sim.start(wide, "s", true);
      sim.advance(Duration.ofSeconds(1));
    }

    assertThatThrownBy(() -> added.upgrade(without)).hasMessageContaining("depot.print");
    assertThatThrownBy(() -> always.upgrade(without)).hasMessageContaining("depot.print");
  }

  @Test
  void aSagaThatTheDeployWaitsForMaySendTheChangedCommandAgain() {
    Saga<Boolean, Scales.Grams> before = sendingTwice(new Scales.Weigh(), Duration.ofSeconds(5));
    Saga<Boolean, NextScales.Kilos> after =
        sendingTwice(new NextScales.Weigh(), Duration.ofSeconds(5));
    Sim sim = Sim.of(BEFORE.object("scales", new Scales()).saga(before));
    sim.start(before, "s", true);
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(BEFORE.object("scales", new NextScales()).saga(after));

    assertThat(sim.saga(before, "s").result(Scales.Grams.class)).isEqualTo(new Scales.Grams(1000));
  }

  record Mail() {
    record Send() implements Action<Mail, String> {
      @Override
      public CompletionStage<String> run(Mail mail, Attempt attempt) {
        return CompletableFuture.completedFuture("sent");
      }
    }
  }

  record NextMail() {
    record Notify() implements Action<NextMail, String> {
      @Override
      public CompletionStage<String> run(NextMail mail, Attempt attempt) {
        return CompletableFuture.completedFuture("notified");
      }
    }
  }

  private static <R> Saga<Boolean, R> mailing(Action<?, String> mail, Command<?, R> command) {
    return Saga.of(
        "mailing",
        Boolean.class,
        plan -> {
          plan.pointOfNoReturn();
          plan.action("mail", (in, done) -> mail);
          plan.awaitSignalOrContinue("packed", Boolean.class, Duration.ofSeconds(5));
          return plan.finish("weigh", (in, done) -> command.to("s"));
        });
  }

  @Test
  void soMayOneThatHoldsTheResultOfALeavingAction() {
    Saga<Boolean, Scales.Grams> before = mailing(new Mail.Send(), new Scales.Weigh());
    Sim sim =
        Sim.of(
            BEFORE
                .object("scales", new Scales())
                .service(
                    Service.of("mail", Mail.class, new Mail()).withKeyLifetime(Duration.ofHours(3)))
                .saga(before));
    sim.start(before, "s", true);
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(
        BEFORE
            .object("scales", new NextScales())
            .service(
                Service.of("mail", NextMail.class, new NextMail())
                    .withKeyLifetime(Duration.ofHours(3)))
            .saga(mailing(new NextMail.Notify(), new NextScales.Weigh())));

    assertThat(sim.saga(before, "s").result(Scales.Grams.class)).isEqualTo(new Scales.Grams(1000));
  }

  private static Saga<Boolean, String> weighingFirst(
      Command<?, ?> command, Action<?, String> mail) {
    return Saga.of(
        "mailing",
        Boolean.class,
        plan -> {
          plan.pointOfNoReturn();
          plan.finish("weigh", (in, done) -> command.to("s"));
          plan.awaitSignalOrContinue("packed", Boolean.class, Duration.ofSeconds(5));
          return plan.action("mail", (in, done) -> mail);
        });
  }

  @Test
  void aSagaThatTheDeployWaitsForMayRunALeavingAction() {
    Saga<Boolean, String> before = weighingFirst(new Scales.Weigh(), new Mail.Send());
    Sim sim =
        Sim.of(
            BEFORE
                .object("scales", new Scales())
                .service(
                    Service.of("mail", Mail.class, new Mail()).withKeyLifetime(Duration.ofHours(3)))
                .saga(before));
    sim.start(before, "s", true);
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(
        BEFORE
            .object("scales", new NextScales())
            .service(
                Service.of("mail", NextMail.class, new NextMail())
                    .withKeyLifetime(Duration.ofHours(3)))
            .saga(weighingFirst(new NextScales.Weigh(), new NextMail.Notify())));

    assertThat(sim.saga(before, "s").result(String.class)).isEqualTo("sent");
  }

  record BlankScales() {
    record Blank() {}

    record Weigh() implements Command<BlankScales, Blank> {
      @Override
      public Reply<BlankScales, Blank> apply(BlankScales scales, Turn<BlankScales> turn) {
        return turn.reply(scales, new Blank());
      }
    }
  }

  @Test
  void aRenameInACommandsResultIsRefusedAtTheFirstOfTwoDeploys() {
    Duration days = Duration.ofDays(3);
    Saga<Boolean, Scales.Grams> first = sendingTwice(new Scales.Weigh(), days);
    Sim sim = Sim.of(BEFORE.object("scales", new Scales()).saga(first));
    sim.start(first, "s", true);
    sim.advance(Duration.ofSeconds(1));
    App removing =
        BEFORE
            .object("scales", new BlankScales())
            .saga(sendingTwice(new BlankScales.Weigh(), days));

    assertThatThrownBy(() -> sim.upgrade(removing)).hasMessageContaining("scales.weigh");
  }

  @Test
  void aRestoreNoticesARenameInACommandsResultThatASagaHolds() throws IOException {
    App app = BEFORE.object("scales", new Scales()).saga(Scales.SHIP);
    Layout layout = new Layout(1, 1, 1, Settings.DEFAULT);
    Cluster old = new Cluster(app, layout, 1, null);
    old.time().runUntil(old::healthy, 60_000);
    old.time().runFor(3000);
    old.ask(old.node(0), Request.start("ship", "s", Json.write(true), 0));
    old.time().runFor(1000);
    Cluster restored = new Cluster(app, layout, 2, null, new Snapshot.Taker(old).take());
    restored.time().runUntil(restored::healthy, 60_000);
    ShardSpec shard = restored.topology().shardOf(new Address("ship", "s").hash());
    restored.node(0).crash();
    SimStorage disk = restored.node(0).disk();
    Store store = disk.putStore(shard.id(), Exports.of(disk, shard.id()));
    Manifest renaming =
        new Catalog(BEFORE.object("scales", new NextScales()).saga(NextScales.SHIP)).manifest();

    RestoreCheck check = new RestoreCheck(renaming);
    check.add(shard, store);

    assertThat(check.obstacles()).anyMatch(obstacle -> obstacle.contains("scales.weigh"));
  }
}
