package dev.skald.marketplace.demo;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The bank and the courier, for the demo and the tests. They refuse the card "declined", the
 * account "closed" and the address "nowhere". The card "slow" is charged, but gets no answer until
 * {@link #wakeUp}.
 */
public final class FakePartners {
  /** An HTTP status, with a receipt or a reason. */
  public record Answer(int status, String text) {}

  private final Map<String, Answer> answers = new HashMap<>();
  private final Map<String, Long> centsByReceipt = new HashMap<>();
  private int deliveries;
  private boolean awake;

  public synchronized Answer answer(String path, String key, byte[] json) {
    JsonNode body = JsonMapper.shared().readTree(json);
    Answer answer = answers.computeIfAbsent(key, unseen -> apply(path, body));
    return body.path("card").asString("").equals("slow") && !awake
        ? new Answer(504, "timed out")
        : answer;
  }

  public synchronized void wakeUp() {
    awake = true;
  }

  /** What has come into the marketplace's bank account, less what has left it. */
  public synchronized long balance() {
    return centsByReceipt.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized int deliveries() {
    return deliveries;
  }

  private Answer apply(String path, JsonNode body) {
    return switch (path) {
      case "/charges" ->
          body.path("card").asString().equals("declined")
              ? new Answer(402, "the card was declined")
              : move(body.path("cents").asLong());
      case "/transfers" ->
          body.path("account").asString().equals("closed")
              ? new Answer(402, "the account is closed")
              : move(-body.path("cents").asLong());
      case "/reversals" ->
          move(-Objects.requireNonNull(centsByReceipt.get(body.path("receipt").asString())));
      case "/deliveries" ->
          body.path("address").asString().equals("nowhere")
              ? new Answer(422, "no such address")
              : new Answer(200, "parcel-" + ++deliveries);
      default -> new Answer(404, "no such path");
    };
  }

  private Answer move(long cents) {
    String receipt = "receipt-" + centsByReceipt.size();
    centsByReceipt.put(receipt, cents);
    return new Answer(200, receipt);
  }
}
