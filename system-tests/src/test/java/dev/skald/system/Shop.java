package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.client.ClientOptions;
import dev.skald.client.SkaldClient;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Tidewell;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A real Tidewell cluster, with a typed client and a switch for its payment provider. */
record Shop(RealCluster cluster, SkaldClient client) implements AutoCloseable {
  static Shop up(Path dir, Object... options) throws IOException {
    RealCluster cluster = RealCluster.up(dir, options);
    return new Shop(cluster, connect(cluster, true));
  }

  static SkaldClient connect(RealCluster cluster, boolean routeToLeaders) {
    return connect(cluster, "token", routeToLeaders);
  }

  /** A client that may read journals. The caller closes it. */
  SkaldClient asAdmin() {
    return connect(cluster, "adminToken", true);
  }

  private static SkaldClient connect(RealCluster cluster, String token, boolean routeToLeaders) {
    JsonNode description = cluster.description();
    List<URI> nodes =
        description
            .path("nodes")
            .valueStream()
            .map(node -> URI.create(node.path("http").asString()))
            .toList();
    App app = Tidewell.app(URI.create(description.at("/provider/http").asString()));
    ClientOptions options = ClientOptions.of(nodes, description.path(token).asString());
    return SkaldClient.connect(
        app, options.withTimeout(Duration.ofMinutes(2)).withRouteToLeaders(routeToLeaders));
  }

  /** One of {@code sku}, paid by card. Nothing is shipped to the country ZZ. */
  static Checkout cart(String sku, String country) {
    return new Checkout(
        "alice",
        List.of(new Checkout.Line(sku, 1)),
        0,
        1500,
        "ok",
        new Checkout.Address(country),
        null);
  }

  void setProviderFailing(boolean failing) throws Exception {
    setProvider(failing ? "{\"failBeforeShare\": 1}" : "{}");
  }

  void setProvider(String body) throws Exception {
    URI settings =
        URI.create(cluster.description().at("/provider/http").asString() + "/admin/settings");
    var request = HttpRequest.newBuilder(settings).PUT(HttpRequest.BodyPublishers.ofString(body));
    assertThat(cluster.send(request).status()).isEqualTo(200);
  }

  @Override
  public void close() {
    try (cluster) {
      client.close();
    }
  }
}
