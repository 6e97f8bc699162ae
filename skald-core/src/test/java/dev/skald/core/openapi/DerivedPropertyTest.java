package dev.skald.core.openapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.model.json.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A property of answers that comes from a method, and not from a record's component. */
class DerivedPropertyTest {
  record Basket(long net) {
    @JsonProperty
    public long gross() {
      return 2 * net;
    }
  }

  @Test
  void itIsDescribed() {
    assertThat(Json.tree(Json.writeAnswer(new Basket(1))).propertyNames())
        .containsExactlyInAnyOrder("net", "gross");

    JsonNode api = Json.tree(OpenApi.of(App.named("shop").object("basket", new Basket(0))));
    var described = api.at("/components/schemas").findParent("net").propertyNames();
    assertThat(described).containsExactlyInAnyOrder("net", "gross");
    assertThat(api.findValue("gross").path("readOnly").asBoolean()).isTrue();
    assertThat(api.findValues("required")).noneMatch(names -> names.toString().contains("gross"));
  }
}
