package dev.skald.core.openapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Named;
import dev.skald.api.Query;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.api.WebhookVerifier;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class OpenApiTest {
  enum Colour {
    RED,
    GREEN
  }

  record Pair<T>(T first, T second) {}

  record Tree(String label, List<Tree> children, @Nullable Tree twin) {}

  record Everything(
      @JsonProperty("it's") boolean flag,
      int small,
      BigDecimal exact,
      Colour colour,
      Optional<String> note,
      Instant at,
      LocalDate day,
      Duration lasting,
      UUID id,
      byte[] bytes,
      Map<String, Long> totals,
      Pair<Long> numbers,
      Pair<Tree> trees) {}

  record Shelf(int books) {
    @Exposed
    record Put(Everything thing) implements Event<Shelf> {
      @Override
      public Shelf apply(Shelf state, Turn<Shelf> turn) {
        return state;
      }
    }

    @Exposed
    @Named("list")
    record Browse() implements Query<Shelf, List<Tree>> {
      @Override
      public List<Tree> read(Shelf state, View view) {
        return List.of();
      }
    }

    record Hidden(String secret) implements Step<Shelf> {
      @Override
      public Shelf apply(Shelf state, Turn<Shelf> turn) {
        return state;
      }

      @Override
      public Shelf undo(Shelf state, Turn<Shelf> turn) {
        return state;
      }
    }
  }

  private static final App APP =
      App.named("library")
          .object("shelf", new Shelf(0))
          .webhook("fines", WebhookVerifier.stripe("Hidden"), Tree.class, tree -> Delivery.ignore())
          .saga(
              Saga.of(
                      "loan",
                      Tree.class,
                      plan -> plan.awaitSignal("returned", Colour.class, Duration.ofDays(1)))
                  .returning(Colour.class))
          .saga(
              Saga.of(
                  "audit",
                  Tree.class,
                  plan ->
                      plan.internal().step("look", (tree, done) -> new Shelf.Hidden("").to("a"))));

  private final byte[] bytes = OpenApi.of(APP);
  private final JsonNode api = Json.tree(bytes);
  private final JsonNode put = api.path("paths").path("/v1/objects/shelf/{key}/put").path("post");

  @Test
  void swaggersParserFindsNothingWrong() {
    var parsed = new OpenAPIV3Parser().readContents(new String(bytes, UTF_8));
    assertThat(parsed.getMessages()).isEmpty();
    assertThat(parsed.getOpenAPI().getInfo().getTitle()).isEqualTo("library");
    assertThat(api.findValuesAsString("$ref"))
        .allMatch(reference -> api.at(reference.substring(1)).isObject());
  }

  @Test
  void describesOnlyWhatClientsMayCall() {
    assertThat(api.findValuesAsString("operationId"))
        .containsExactlyInAnyOrder(
            "health",
            "token",
            "routes",
            "openapi",
            "stream",
            "batch.send",
            "webhooks.receive.fines",
            "shelf.list",
            "shelf.changes",
            "shelf.schedules",
            "shelf.collections",
            "loan.list",
            "audit.list",
            "shelf.get",
            "shelf.watch",
            "shelf.journal",
            "shelf.call.put",
            "shelf.call.list",
            "loan.start",
            "loan.get",
            "loan.watch",
            "loan.cancel",
            "loan.journal",
            "loan.signal.returned",
            "audit.get",
            "audit.watch",
            "audit.journal");
    assertThat(api.toString()).doesNotContain("Hidden");
  }

  @Test
  void aWebhookTakesASignatureInPlaceOfAToken() {
    JsonNode webhook = api.path("paths").path("/v1/webhooks/fines").path("post");
    assertThat(webhook.path("security").toString()).isEqualTo("[]");
    assertThat(webhook.at("/responses/401/description").asString()).contains("signature");
  }

  @Test
  void schemasFollowTheRecords() {
    JsonNode schemas = api.at("/components/schemas");
    JsonNode everything = schemas.path("OpenApiTest.Everything");
    assertThat(everything.path("required").toString())
        .contains("it's", "small")
        .doesNotContain("note");
    assertThat(everything.at("/properties/colour/enum")).hasToString("[\"RED\",\"GREEN\"]");
    assertThat(schemas.at("/OpenApiTest.Pair/properties/first/format").asString())
        .isEqualTo("int64");
    assertThat(schemas.at("/OpenApiTest.Pair-2/properties/first/$ref").asString()).endsWith("Tree");
    assertThat(schemas.at("/OpenApiTest.Tree/required")).hasToString("[\"label\",\"children\"]");
  }

  @Test
  void aSagaCanBeAwaitedAndShowsItsDecision() {
    assertThat(api.path("paths").path("/v1/sagas/loan/{id}").at("/get/parameters").toString())
        .contains("parameters/prefer");
    assertThat(api.at("/components/schemas/SagaStatus/properties").has("decided")).isTrue();
  }

  @Test
  void onlyAnAnswerMayHaveAnUndeclaredNull() {
    JsonNode schemas = api.at("/components/schemas");
    assertThat(schemas.at("/OpenApiTest.Tree/properties/label").findValuesAsString("type"))
        .containsExactly("string");
    assertThat(schemas.at("/OpenApiTest.Tree-answer/properties/label").findValuesAsString("type"))
        .containsExactly("string", "null");
    assertThat(schemas.at("/OpenApiTest.Shelf-answer/properties/books").findValuesAsString("type"))
        .containsExactly("integer");
  }

  @Test
  void aSagasResultHasItsDeclaredType() {
    JsonNode status = api.path("paths").path("/v1/sagas/loan/{id}").at("/put/responses/200");
    assertThat(status.findPath("result").findPath("enum")).hasToString("[\"RED\",\"GREEN\"]");

    Saga<Tree, Tree[]> grove =
        Saga.of(
            "grove",
            Tree.class,
            plan -> plan.awaitSignal("grown", Tree[].class, Duration.ofDays(1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> grove.returning(Tree[].class))
        .withMessageContaining("Put it in a record");
  }

  @Test
  void aBatchTakesEachExposedHandler() {
    JsonNode entries = api.path("paths").path("/v1/batch").findPath("anyOf");
    assertThat(
            entries.valueStream().map(entry -> entry.at("/properties/handler/enum/0").asString()))
        .containsExactlyInAnyOrder("put", "list");
  }

  @Test
  void theServerAcceptsTheExample() {
    JsonNode example = put.at("/requestBody/content/application~1json/example");
    Everything thing = Codec.of(Shelf.Put.class).fromClient(Json.write(example)).thing();
    assertThat(thing.trees().first()).isEqualTo(new Tree("a", List.of(), null));
  }

  @Test
  void curlExamplesAreQuotedForAShell() {
    assertThat(put.path("description").asString())
        .contains("curl -X POST \"$SKALD_URL/v1/objects/shelf/a/put\"", "Idempotency-Key")
        .contains("-d '{\"thing\":{\"it'\\''s\":true,");
  }

  @Test
  void aSecondCreatorChangesOnlyHowARecordIsSent() {
    record Point(double x) {
      @JsonCreator
      Point(String text) {
        this(Double.parseDouble(text));
      }
    }
    ObjectNode components = JsonNodeFactory.instance.objectNode();

    assertThat(Schemas.answered(components).of(Point.class).at("/anyOf/0").has("$ref")).isTrue();
    assertThat(Schemas.declared(components).of(Point.class).has("$ref")).isFalse();
  }
}
