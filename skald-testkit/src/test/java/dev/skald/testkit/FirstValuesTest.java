package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A stored state keeps the value that it first got for an added field, whatever restarts bring. */
class FirstValuesTest {
  record Plain(long cents) {
    @Exposed
    record Add(long cents) implements Event<Plain> {
      @Override
      public Plain apply(Plain wallet, Turn<Plain> turn) {
        return new Plain(wallet.cents + cents);
      }
    }
  }

  record Bonus(long cents, long bonus) {
    @Exposed
    record Add(long cents) implements Event<Bonus> {
      @Override
      public Bonus apply(Bonus wallet, Turn<Bonus> turn) {
        return new Bonus(wallet.cents + cents, wallet.bonus);
      }
    }
  }

  record Pinned(long cents, @Added("7") long bonus) {}

  record Sum(long total) {}

  private final Cluster cluster =
      new Cluster(bank(new Plain(0)), new Layout(3, 1, 3, Settings.DEFAULT), 1, null);

  private static App bank(Record initial) {
    return App.named("bank").object("wallet", initial);
  }

  /** No check comes before it, as none does before a restart with other settings. */
  private void restartWith(App build) {
    for (Node node : cluster.nodes()) {
      cluster.time().runUntil(cluster::healthy, 60_000);
      node.crash();
      node.install(build);
      node.start();
    }
    cluster.time().runFor(20_000);
  }

  private void add(String key, long cents) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    byte[] body = Json.write(new Plain.Add(cents));
    cluster.ask(cluster.node(0), Request.invoke("wallet", key, "add", body, ""));
  }

  private long read(String key, String field) {
    byte[] body = cluster.ask(cluster.node(0), Request.read("wallet", key)).body();
    return Json.tree(body).findPath(field).asLong(-1);
  }

  @Test
  void aSettingChangesOnlyNewObjects() {
    add("ada", 5);
    add("bob", 5);
    restartWith(bank(new Bonus(0, 100)));
    restartWith(bank(new Bonus(0, 7)));
    add("bob", 1);
    add("cy", 1);

    assertThat(read("ada", "bonus")).isEqualTo(100);
    assertThat(read("bob", "bonus")).isEqualTo(100);
    assertThat(read("cy", "bonus")).isEqualTo(7);
    assertThat(read("nobody", "bonus")).isEqualTo(7);

    restartWith(bank(new Pinned(0, 7)));

    assertThat(read("ada", "bonus")).isEqualTo(100);
  }

  @Test
  void aMigrationGetsThatValueToo() {
    add("ada", 5);
    restartWith(bank(new Bonus(0, 100)));
    restartWith(
        App.named("bank")
            .object(
                ObjectType.of("wallet", new Sum(0))
                    .withMigration(new Bonus(0, 7), old -> new Sum(old.cents + old.bonus))));

    assertThat(read("ada", "total")).isEqualTo(105);
  }

  @Test
  void aMigrationsOwnValueShouldNotChangeBetweenReadsEither() {
    add("ada", 5);
    AtomicLong clock = new AtomicLong();
    restartWith(
        App.named("bank")
            .object(
                ObjectType.of("wallet", new Sum(0))
                    .withMigration(new Plain(0), old -> new Sum(clock.incrementAndGet()))));
    long first = read("ada", "total");
    long second = read("ada", "total");

    OpenBug.expect(
        "an unsteady migration gives another value at each read",
        () -> assertThat(second).isEqualTo(first),
        () -> assertThat(second).isGreaterThan(first));
  }

  @Test
  void aFieldThatWasRolledBackBeginsAgain() {
    add("ada", 5);
    restartWith(bank(new Bonus(0, 1_000_000)));
    restartWith(bank(new Plain(0)));
    restartWith(bank(new Bonus(0, 100)));

    assertThat(read("ada", "bonus")).isEqualTo(100);
  }

  record Kept(long cents, @Added("100") long bonus) {}

  @Test
  void anUpgradeMayStateTheFirstValueAfterASettingHasChanged() {
    Sim.explore(
        10,
        () -> bank(new Plain(0)),
        sim -> {
          sim.send(new Plain.Add(5), "ada");
          sim.upgrade(bank(new Bonus(0, 100)));
          sim.settle();
          sim.forceDeploy(bank(new Bonus(0, 8))).finish();
          sim.settle();

          assertThatThrownBy(() -> sim.upgrade(bank(new Pinned(0, 8))))
              .hasMessageContaining("at /bonus");
          sim.upgrade(bank(new Kept(0, 8)));

          assertThat(sim.state(Kept.class, "ada").bonus).isEqualTo(100);
        });
  }

  record Pots(Map<String, Optional<Plain>> pots) {
    @Exposed
    record Open() implements Event<Pots> {
      @Override
      public Pots apply(Pots old, Turn<Pots> turn) {
        return new Pots(Map.of("a/\"b", Optional.of(new Plain(5))));
      }
    }
  }

  record BonusPots(Map<String, Optional<Bonus>> pots) {
    static App giving(long bonus) {
      return bank(new BonusPots(Map.of("a/\"b", Optional.of(new Bonus(0, bonus)))));
    }
  }

  @Test
  void aSettingThatEmptiesPartOfTheInitialStateForgetsNothing() {
    restartWith(bank(new Pots(Map.of())));
    cluster.time().runUntil(cluster::healthy, 60_000);
    byte[] open = Json.write(new Pots.Open());
    cluster.ask(cluster.node(0), Request.invoke("wallet", "ada", "open", open, ""));
    restartWith(BonusPots.giving(100));
    restartWith(bank(new BonusPots(Map.of())));
    assertThat(read("ada", "bonus")).isEqualTo(100);

    restartWith(BonusPots.giving(7));
    assertThat(read("ada", "bonus")).isEqualTo(100);
  }

  record Capped(long cents, Optional<Long> cap) {}

  record CappedPots(Map<String, Optional<Capped>> pots) {}

  @Test
  void aSettingThatFillsPartOfTheInitialStateChangesNothingEither() {
    restartWith(bank(new Pots(Map.of())));
    cluster.time().runUntil(cluster::healthy, 60_000);
    byte[] open = Json.write(new Pots.Open());
    cluster.ask(cluster.node(0), Request.invoke("wallet", "ada", "open", open, ""));
    restartWith(bank(new CappedPots(Map.of())));
    assertThat(read("ada", "cents")).isEqualTo(5);
    long first = read("ada", "cap");

    restartWith(bank(new CappedPots(Map.of("a/\"b", Optional.of(new Capped(0, Optional.of(7L)))))));

    assertThat(read("ada", "cap")).isEqualTo(first);
  }

  record Purse(Optional<Plain> pot) {
    @Exposed
    record Open() implements Event<Purse> {
      @Override
      public Purse apply(Purse old, Turn<Purse> turn) {
        return new Purse(Optional.of(new Plain(5)));
      }
    }
  }

  record CappedPurse(Optional<Capped> pot) {}

  @Test
  void anEmptyFieldStaysEmptyUnderFaults() {
    Sim.explore(
        10,
        () -> bank(new Purse(Optional.empty())),
        sim -> {
          sim.send(new Purse.Open(), "ada");
          sim.upgrade(bank(new CappedPurse(Optional.empty())));
          sim.settle();
          CappedPurse filled = new CappedPurse(Optional.of(new Capped(0, Optional.of(7L))));
          sim.forceDeploy(bank(filled)).finish();
          sim.settle();

          assertThat(sim.state(CappedPurse.class, "ada").pot)
              .contains(new Capped(5, Optional.empty()));
          assertThat(sim.state(CappedPurse.class, "nobody")).isEqualTo(filled);
        });
  }

  @Test
  void aRecordInsideAStateKeepsItsValueUnderFaults() {
    Sim.explore(
        10,
        () -> bank(new Pots(Map.of())),
        sim -> {
          sim.send(new Pots.Open(), "ada");
          sim.forceDeploy(BonusPots.giving(100)).finish();
          Map<String, Optional<Bonus>> first = sim.state(BonusPots.class, "ada").pots;
          sim.forceDeploy(BonusPots.giving(7)).finish();
          sim.settle();

          assertThat(first).containsValue(Optional.of(new Bonus(5, 100)));
          assertThat(sim.state(BonusPots.class, "ada").pots).isEqualTo(first);
        });
  }
}
