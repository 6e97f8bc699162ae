package dev.skald.tickets;

import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.FakeService;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A card provider. The card "3ds" needs a challenge, "declined" is refused, and others pay. */
final class FakeProvider implements FakeService {
  enum Status {
    CHALLENGED,
    AUTHORIZED,
    FAILED,
    CAPTURED,
    REFUNDED,
    CANCELLED
  }

  private final Map<String, FakeResponse> answers = new HashMap<>();
  private final Map<String, Status> statuses = new HashMap<>();
  private final Map<String, Long> amounts = new HashMap<>();

  @Override
  public FakeResponse answer(FakeRequest request) {
    String key = request.header("Idempotency-Key").orElseThrow();
    return answers.computeIfAbsent(key, unseen -> apply(request));
  }

  private FakeResponse apply(FakeRequest request) {
    if (request.path().equals("/intents")) {
      return authorize(request.json(Payments.Authorize.class));
    }
    String[] path = request.path().split("/", -1);
    String id = path[2];
    boolean applied =
        switch (path[3]) {
          case "capture" -> statuses.replace(id, Status.AUTHORIZED, Status.CAPTURED);
          case "refund" -> statuses.replace(id, Status.CAPTURED, Status.REFUNDED);
          case "cancel" ->
              status(id) != Status.CAPTURED && statuses.replace(id, status(id), Status.CANCELLED);
          default -> throw new AssertionError(request.path());
        };
    return applied
        ? FakeResponse.json(200, new Payments.Intent(id, Optional.empty()))
        : FakeResponse.status(402);
  }

  private FakeResponse authorize(Payments.Authorize order) {
    if (order.card().equals("declined")) {
      return FakeResponse.status(402);
    }
    // A sale's first intent has the sale's id. A second would be counted in openCents.
    String id = statuses.containsKey(order.sale()) ? "again-" + statuses.size() : order.sale();
    boolean challenged = order.card().equals("3ds");
    statuses.put(id, challenged ? Status.CHALLENGED : Status.AUTHORIZED);
    amounts.put(id, order.cents());
    Optional<String> url =
        challenged ? Optional.of("https://bank.example/" + id) : Optional.empty();
    return FakeResponse.json(200, new Payments.Intent(id, url));
  }

  /** The customer passes or fails the bank's challenge. */
  void challenge(String intent, boolean passed) {
    statuses.replace(intent, Status.CHALLENGED, passed ? Status.AUTHORIZED : Status.FAILED);
  }

  Status status(String intent) {
    return statuses.get(intent);
  }

  long capturedCents() {
    return cents(Status.CAPTURED);
  }

  /** The money that is neither taken nor released. */
  long openCents() {
    return cents(Status.AUTHORIZED) + cents(Status.CHALLENGED);
  }

  private long cents(Status status) {
    return amounts.keySet().stream()
        .filter(id -> status(id) == status)
        .mapToLong(amounts::get)
        .sum();
  }
}
