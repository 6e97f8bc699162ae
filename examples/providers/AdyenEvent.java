import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.WebhookVerifier;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.List;

/**
 * Adyen's notices. At Adyen, add a standard webhook in JSON for {@code /v1/webhooks/adyen}, with
 * basic authentication. Then give {@link #withNotices} its {@code USER:PASSWORD} as the login.
 */
public record AdyenEvent(List<Item> notificationItems) {
  record Item(Notice NotificationRequestItem) {}

  record Notice(String eventCode, String pspReference, String success, String eventDate) {}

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
      default -> Delivery.ignore();
    };
  }

  static Delivery call(Event<?> ended, Notice notice, boolean success) {
    return Delivery.call(
        ended,
        notice.pspReference(),
        "adyen:" + notice.pspReference() + ":" + success,
        OffsetDateTime.parse(notice.eventDate()).toInstant());
  }

  public static App withNotices(App app, String login) {
    byte[] expected = ("Basic " + Base64.getEncoder().encodeToString(login.getBytes())).getBytes();
    WebhookVerifier basic =
        (header, body, now) ->
            java.security.MessageDigest.isEqual(header.apply("Authorization").getBytes(), expected);
    return app.object("authorisation", new Adyen.Authorisation(false, false))
        .object("reversal", new Adyen.Reversal(false, false))
        .webhook("adyen", basic, AdyenEvent.class, AdyenEvent::delivery);
  }
}
