import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.api.WebhookVerifier;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * Adyen's notices. At Adyen, add a standard webhook in JSON for {@code /v1/webhooks/adyen}, with
 * basic authentication. Then give {@link #withNotices} its {@code USER:PASSWORD} as the login.
 */
public record AdyenEvent(List<Item> notificationItems) {
  record Item(Notice NotificationRequestItem) {}

  record Notice(
      String eventCode,
      String pspReference,
      String success,
      String eventDate,
      Optional<String> originalReference,
      Optional<String> reason) {
    Instant created() {
      return OffsetDateTime.parse(eventDate).toInstant();
    }
  }

  /**
   * An authorised payment whose money has not come. Adyen itself retries after a technical failure,
   * so look the payment up. Then collect the money or take the sale back, and call {@code settle}.
   */
  public record FailedCapture(String payment, String reason) {
    public record Note(FailedCapture capture) implements Event<FailedCapture> {
      public FailedCapture apply(FailedCapture old, Turn<FailedCapture> turn) {
        return capture;
      }
    }

    @Exposed
    public record Settle() implements Event<FailedCapture> {
      public FailedCapture apply(FailedCapture capture, Turn<FailedCapture> turn) {
        turn.delete();
        return capture;
      }
    }
  }

  Delivery delivery() {
    if (notificationItems.size() != 1)
      throw new IllegalArgumentException("a JSON webhook has one notice");
    Notice notice = notificationItems.getFirst().NotificationRequestItem();
    boolean success = notice.success().equals("true");
    return switch (notice.eventCode()) {
      case "AUTHORISATION" -> call(new Adyen.Authorisation.Ended(success), notice, success);
      case "CANCEL_OR_REFUND" -> call(new Adyen.Reversal.Ended(success), notice, success);
      case "REFUND_FAILED", "REFUNDED_REVERSED" ->
          call(new Adyen.Reversal.Ended(false), notice, false);
      case "CAPTURE" -> success ? Delivery.ignore() : failedCapture(notice);
      case "CAPTURE_FAILED", "EXPIRE" -> failedCapture(notice);
      default -> Delivery.ignore();
    };
  }

  static Delivery call(Event<?> ended, Notice notice, boolean success) {
    return Delivery.call(
        ended,
        notice.pspReference(),
        "adyen:" + notice.pspReference() + ":" + success,
        notice.created());
  }

  static Delivery failedCapture(Notice notice) {
    String payment = notice.originalReference().orElse(notice.pspReference());
    return Delivery.call(
        new FailedCapture.Note(new FailedCapture(payment, notice.reason().orElse(""))),
        payment,
        "adyen:" + notice.eventCode() + ":" + notice.pspReference() + ":" + notice.eventDate(),
        notice.created());
  }

  public static App withNotices(App app, String login) {
    byte[] expected = ("Basic " + Base64.getEncoder().encodeToString(login.getBytes())).getBytes();
    WebhookVerifier basic =
        (header, body, now) ->
            java.security.MessageDigest.isEqual(header.apply("Authorization").getBytes(), expected);
    return app.object("authorisation", new Adyen.Authorisation(false, false))
        .object("reversal", new Adyen.Reversal(false, false))
        .object("failed-capture", new FailedCapture("", ""))
        .webhook("adyen", basic, AdyenEvent.class, AdyenEvent::delivery);
  }
}
