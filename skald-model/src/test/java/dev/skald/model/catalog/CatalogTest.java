package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Named;
import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogTest {
  record Counter(long count) {
    @Exposed
    @Named("bump")
    record Add() implements Event<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }
    }
  }

  record Leaky(long count) {
    @Exposed
    record Take() implements Step<Leaky> {
      @Override
      public Leaky apply(Leaky state, Turn<Leaky> turn) {
        return state;
      }

      @Override
      public Leaky undo(Leaky state, Turn<Leaky> turn) {
        return state;
      }
    }
  }

  record OldCounter(String text) {}

  private static final App APP = App.named("test").object("counter", new Counter(0));

  @Test
  void findsNestedMessagesByStoredName() {
    assertThat(new Catalog(APP).object("counter").handler("bump").type())
        .isEqualTo(Counter.Add.class);
  }

  @Test
  void aStepCanNotBeOpenedToClients() {
    assertThatThrownBy(() -> new Catalog(APP.object("leaky", new Leaky(0))))
        .hasMessageContaining("can't be @Exposed");
  }

  record Visit(List<String> notes, String who) {}

  private static SagaModel visitsFairBy(String field) {
    Saga<Visit, Long> saga =
        Saga.of(
            "visit",
            Visit.class,
            plan -> plan.fairBy(field).awaitSignal("go", Long.class, Duration.ofDays(1)));
    return new Catalog(App.named("test").saga(saga)).saga("visit");
  }

  @Test
  void aPlanIsFairOnlyByAFieldThatItsInputHas() {
    assertThatThrownBy(() -> visitsFairBy("whom")).hasMessageContaining("no such field");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"notes":[{"who":"no"}],"who":"ada"} | ada
          {"who":7}                            | 7
          {"who":{"id":[1]},"notes":[]}        | { id [ 1 ] }
          {"who":{"id":                        |
          ["who","ada"]                        |
          nonsense                             |
          """)
  void theFairnessKeyIsReadFromAnyBody(String body, String key) {
    assertThat(visitsFairBy("who").fairnessKey(body.getBytes(UTF_8))).isEqualTo(key);
  }

  @Test
  void aNameIsDeclaredOnce() {
    assertThatThrownBy(() -> new Catalog(APP.object("counter", new OldCounter(""))))
        .hasMessageContaining("declared twice");
  }

  @Test
  void olderStateIsMigratedAndNewerStateIsRefused() {
    ObjectType<Counter> type =
        ObjectType.of("counter", new Counter(0))
            .withMigration(new OldCounter("5"), old -> new Counter(Long.parseLong(old.text())));
    ObjectModel model = new Catalog(App.named("test").object(type)).object("counter");
    assertThat(model.read(0, Json.write(new OldCounter("7")))).isEqualTo(new Counter(7));
    assertThat(model.read(0, Json.write(Map.of())))
        .as("state from before the field was added")
        .isEqualTo(new Counter(5));
    assertThatThrownBy(() -> model.read(2, Json.write(new Counter(7))))
        .hasMessageContaining("2 migrations");
  }

  @Test
  void aWaitForVoidNeedsNoBody() {
    Saga<String, Void> saga =
        Saga.of(
            "wait", String.class, plan -> plan.awaitSignal("go", void.class, Duration.ofDays(1)));
    SagaModel plan = new Catalog(App.named("shop").saga(saga)).saga("wait");

    assertThat(plan.readSignal(0, plan.codecFor("go", null).toStore(null))).isNull();
  }
}
