package dev.skald.verify.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.verify.audit.Ledger;
import dev.skald.verify.http.Pause;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** The simulated payment provider's administration routes. */
public record ProviderControl(URI address) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  public static final String STILL_CALLED =
      "The provider is still being called a minute after the load";

  /** The standard benchmark's provider. */
  public static final Map<String, Number> USUAL =
      Map.of("latencyMedianMs", 50, "latencyP99Ms", 250);

  /** Replaces all its settings. */
  public void set(Map<String, ?> settings) {
    byte[] body = JsonMapper.shared().writeValueAsBytes(settings);
    ask("PUT", "/admin/settings", HttpRequest.BodyPublishers.ofByteArray(body), in -> true);
  }

  public JsonNode summary() {
    return get("/admin/summary", JsonMapper.shared()::readTree);
  }

  /** Waits for requests that it holds or will take in late: they may still move money. */
  public Ledger ledger() {
    if (!awaitQuiet(List.of(this))) {
      throw new IllegalStateException(STILL_CALLED);
    }
    return ledgerNow(List.of(this));
  }

  /** False if one of the provider's machines still has a request pending after a minute. */
  public static boolean awaitQuiet(List<ProviderControl> machines) {
    return Pause.until(
        60, () -> machines.stream().allMatch(m -> m.summary().path("pending").asLong() == 0));
  }

  /** The ledgers of the provider's machines as one, whether or not they still change. */
  public static Ledger ledgerNow(List<ProviderControl> machines) {
    Ledger ledger = new Ledger();
    machines.forEach(machine -> machine.get("/admin/ledger", in -> readInto(ledger, in)));
    return ledger;
  }

  private static Ledger readInto(Ledger ledger, InputStream in) {
    try (MappingIterator<JsonNode> lines =
        JsonMapper.shared().readerFor(JsonNode.class).readValues(in)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        String reference = line.path("reference").asString("");
        ledger.held(reference, line.path("heldMicros").asLong(0));
        if (line.path("id").isString()) {
          ledger.charge(
              reference,
              line.path("id").asString(),
              line.path("amount").asLong(),
              line.path("refunded").asBoolean());
        }
      }
    }
    return ledger;
  }

  private <T> T get(String path, Function<InputStream, T> reader) {
    return ask("GET", path, HttpRequest.BodyPublishers.noBody(), reader);
  }

  private <T> T ask(
      String method, String path, HttpRequest.BodyPublisher body, Function<InputStream, T> reader) {
    URI uri = address.resolve(path);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .method(method, body)
            .header("Content-Type", "application/json")
            .timeout(Duration.ofMinutes(10))
            .build();
    try {
      HttpResponse<InputStream> answer =
          HTTP.send(request, HttpResponse.BodyHandlers.ofInputStream());
      try (InputStream in = answer.body()) {
        if (answer.statusCode() / 100 != 2) {
          throw new IOException(answer.statusCode() + " " + new String(in.readNBytes(300), UTF_8));
        }
        return reader.apply(in);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("The provider at " + uri + " failed: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted", e);
    }
  }
}
