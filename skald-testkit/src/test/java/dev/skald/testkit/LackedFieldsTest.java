package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import dev.skald.api.Unknown;
import dev.skald.core.port.Settings;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Schema;
import dev.skald.model.wire.Format;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A stored field that the running build lacks neither leaks nor passes for erased. */
class LackedFieldsTest {
  record Line(String sku, Unknown rest) {}

  record Noted(String sku, Optional<String> note, Unknown rest) {}

  record Card(String brand, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String number) {}

  record Closed(List<Line> lines) {}

  record Open(List<Line> lines, Unknown rest) {}

  record Full(
      List<Noted> lines,
      long points,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin,
      Optional<Card> card,
      Unknown rest) {
    @Exposed
    record Join() implements Event<Full> {
      @Override
      public Full apply(Full old, Turn<Full> turn) {
        List<Noted> lines =
            List.of(
                new Noted("a", Optional.empty(), Unknown.NONE),
                new Noted("b", Optional.of("gift"), Unknown.NONE));
        return new Full(lines, 3, "1234", Optional.of(new Card("visa", "4242")), Unknown.NONE);
      }
    }
  }

  /** What a follower can find of it. */
  record Seen(
      List<Noted> lines, Optional<Long> points, Optional<String> pin, Optional<Object> card) {}

  private static final App CLOSED = shop(new Closed(List.of()));
  private static final App OPEN = shop(new Open(List.of(), Unknown.NONE));
  private static final App FULL = shop(new Full(List.of(), 0, "", Optional.empty(), Unknown.NONE));

  private static App shop(Record initial) {
    return App.named("shop").object("customer", initial).addToFeed("customer");
  }

  /** The change that the full build made, as the feed gives it under the last. */
  private static Seen followedUnder(App first, App last) throws Refusal {
    Sim sim = Sim.of(first);
    sim.upgrade(FULL);
    var customers = sim.follow(Full.class);
    sim.send(new Full.Join(), "ada");
    sim.forceDeploy(last).finish();
    return customers.as(Seen.class).poll().getFirst().state().orElseThrow();
  }

  @Test
  void afterARollbackTheFeedHasWhatWasShownAndNothingThatWasHidden() throws Refusal {
    for (App old : List.of(CLOSED, OPEN)) {
      Seen seen = followedUnder(old, old);

      assertThat(seen.pin).isEmpty();
      assertThat(seen.card.toString()).doesNotContain("4242");
      assertThat(seen.points).contains(3L);
      assertThat(seen.lines)
          .map(Noted::note)
          .containsExactly(Optional.empty(), Optional.of("gift"));
    }
  }

  @Test
  void itHasTheShownPartOfAFieldThatWasPartlyHidden() throws Refusal {
    assertThat(followedUnder(OPEN, OPEN).card).contains(Map.of("brand", "visa"));
  }

  record Filtered(List<Line> lines, Optional<Pattern> filter) {
    @Exposed
    record Join() implements Event<Filtered> {
      @Override
      public Filtered apply(Filtered old, Turn<Filtered> turn) {
        return new Filtered(List.of(), Optional.of(Pattern.compile("a+")));
      }
    }
  }

  record SeenFilter(List<Line> lines, Optional<String> filter) {}

  @Test
  void itShouldHaveAFieldThatOnlyTheOtherBuildsCodeCanShow() throws Refusal {
    Sim sim = Sim.of(CLOSED);
    sim.upgrade(
        shop(new Filtered(List.of(), Optional.empty()))
            .storeAs(Pattern.class, String.class, Pattern::pattern, Pattern::compile));
    var customers = sim.follow(Filtered.class);
    sim.send(new Filtered.Join(), "ada");
    sim.upgrade(CLOSED);
    SeenFilter seen = customers.as(SeenFilter.class).poll().getFirst().state().orElseThrow();

    OpenBug.expect(
        "the feed leaves out a lacked field that clients did not see as it is stored",
        () -> assertThat(seen.filter).contains("a+"),
        () -> assertThat(seen.filter).isEmpty());
  }

  @Test
  void aFieldThatWasRemovedWithAnUnknownLeavesTheFeed() throws Refusal {
    Seen seen = followedUnder(FULL, OPEN);

    assertThat(seen.points).isEmpty();
    assertThat(seen.pin).isEmpty();
    assertThat(seen.lines).map(Noted::note).containsOnly(Optional.empty());
  }

  @Test
  void thatUnknownMustStay() {
    Sim sim = Sim.of(FULL);
    sim.upgrade(OPEN);

    assertThatThrownBy(() -> sim.upgrade(CLOSED)).hasMessageContainingAll("/pin", "Unknown");
  }

  record Last4(String last4, Unknown rest) {}

  record WithPin(String last4, Optional<String> pin, Unknown rest) {}

  record Masked(@JsonIncludeProperties("last4") Last4 card) {}

  record MaskedPin(@JsonIncludeProperties("last4") WithPin card) {
    @Exposed
    record Join() implements Event<MaskedPin> {
      @Override
      public MaskedPin apply(MaskedPin old, Turn<MaskedPin> turn) {
        return new MaskedPin(new WithPin("4242", Optional.of("9137"), Unknown.NONE));
      }
    }
  }

  record SeenCard(Object card) {}

  @Test
  void aFieldThatItsHolderHidStaysHiddenAfterARollback() throws Refusal {
    App old = shop(new Masked(new Last4("", Unknown.NONE)));
    Sim sim = Sim.of(old);
    sim.upgrade(shop(new MaskedPin(new WithPin("", Optional.empty(), Unknown.NONE))));
    var customers = sim.follow(MaskedPin.class);
    sim.send(new MaskedPin.Join(), "ada");
    sim.forceDeploy(old).finish();

    assertThat(customers.as(SeenCard.class).poll().getFirst().state().orElseThrow().toString())
        .contains("4242")
        .doesNotContain("9137");
  }

  record Starred(String name, Optional<String> pin) {
    @JsonProperty("pin")
    public String maskedPin() {
      return "****";
    }

    @Exposed
    record Join() implements Event<Starred> {
      @Override
      public Starred apply(Starred old, Turn<Starred> turn) {
        return new Starred("Ada", Optional.of("9137"));
      }
    }
  }

  record SeenPin(String name, Optional<String> pin) {}

  @Test
  void soDoesOneThatAMethodOfAnotherNameMasked() throws Refusal {
    App old = shop(new Name(""));
    Sim sim = Sim.of(old);
    sim.upgrade(shop(new Starred("", Optional.empty())));
    var customers = sim.follow(Starred.class);
    sim.send(new Starred.Join(), "ada");
    sim.forceDeploy(old).finish();

    assertThat(customers.as(SeenPin.class).poll().getFirst().state())
        .contains(new SeenPin("Ada", Optional.empty()));
  }

  record Name(String name) {}

  record Phone(String name, String phone) {}

  record NameAndRest(String name, Unknown rest) {}

  @Test
  void erasureCountsNoTurnAfterABuildBeganToHideAField() {
    App old = shop(new Name(""));
    Cluster cluster = new Cluster(old, new Layout(3, 1, 3, Settings.DEFAULT), 1, null);

    assertThat(hiddenSinceUnder(shop(new Phone("", "")), cluster)).isZero();
    long since = hiddenSinceUnder(old, cluster);
    assertThat(since).isPositive();
    assertThat(hiddenSinceUnder(old, cluster)).isEqualTo(since);
    assertThat(hiddenSinceUnder(shop(new NameAndRest("", Unknown.NONE)), cluster)).isZero();
    assertThat(hiddenSinceUnder(old, cluster)).isGreaterThan(since);

    ObjectType<Name> migrated =
        ObjectType.of("customer", new Name(""))
            .withMigration(new Phone("", ""), phone -> new Name(phone.name));
    assertThat(hiddenSinceUnder(App.named("shop").object(migrated), cluster)).isZero();
  }

  @Test
  void itCountsNoTurnAtAllIfTheFieldWasRemovedUnderTheLastRelease() {
    App old = shop(new Name(""));
    Cluster cluster =
        new Cluster(shop(new Phone("", "")), new Layout(3, 1, 3, Settings.DEFAULT), 1, null);
    for (Node node : cluster.nodes()) {
      node.knowFormat(Format.oldestWritten());
      node.crash();
      node.start();
    }
    assertThat(hiddenSinceUnder(old, cluster)).isZero();
    long erasedAt = cluster.time().trueMillis();

    cluster.nodes().forEach(node -> node.knowFormat(Format.newest()));

    assertThat(hiddenSinceUnder(old, cluster)).isPositive();
    assertThat(cluster.node(1).host().clusterMap().agreement().erasedBefore(Long.MAX_VALUE))
        .isLessThan(erasedAt);
    assertThat(hiddenSinceUnder(shop(new NameAndRest("", Unknown.NONE)), cluster)).isZero();
  }

  enum Tier {
    PLAIN,
    TRIAL
  }

  enum OneTier {
    PLAIN
  }

  record Tiered(Tier tier, String phone) {}

  record Narrowed(OneTier tier) {}

  record NarrowedAndRest(OneTier tier, Unknown rest) {}

  @Test
  void aDeployThatIsForcedForAnotherReasonForgetsNoField() {
    Schema written = Schema.empty().union(schemaOf(new Tiered(Tier.PLAIN, "")));
    Schema closed = schemaOf(new Narrowed(OneTier.PLAIN));
    Schema open = schemaOf(new NarrowedAndRest(OneTier.PLAIN, Unknown.NONE));

    Schema forced = written.overruledBy(closed);
    assertThat(forced.fieldsKeptUnseenBy(closed))
        .containsExactly("/phone in the state of customer");
    assertThat(forced.unreadableBy(closed)).isEmpty();
    assertThat(forced.unreadableBy(open)).isEmpty();
    assertThat(forced.fieldsKeptUnseenBy(open)).isEmpty();
    assertThat(written.overruledBy(open).fieldsHiddenBy(open, closed)).hasSize(1);
  }

  private static Schema schemaOf(Record initial) {
    return new Catalog(shop(initial)).manifest().schema();
  }

  private static long hiddenSinceUnder(App build, Cluster cluster) {
    for (Node node : cluster.nodes()) {
      cluster.time().runUntil(cluster::healthy, 60_000);
      node.crash();
      node.install(build);
      node.start();
    }
    cluster.time().runFor(20_000);
    return cluster.node(1).host().clusterMap().agreement().hiddenSince();
  }
}
