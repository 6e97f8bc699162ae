package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.api.RemoteService;
import dev.skald.api.WebhookVerifier;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs a {@link FakeWorker}'s answers, as the workers' libraries sign theirs. */
final class WorkerSignatures {
  /** The header by which an answer asks for that. */
  static final String WANTED = "skald-fake-worker";

  private static final String ALGORITHM = "HmacSHA256";

  private WorkerSignatures() {}

  /** Uses the secret of the one among {@code services} that has signed the request. */
  static Http.Response signed(
      FakeResponse answer, FakeRequest request, List<RemoteService> services)
      throws GeneralSecurityException {
    Instant dated =
        Instant.ofEpochSecond(request.header("webhook-timestamp").map(Long::parseLong).orElse(0L));
    for (RemoteService service : services) {
      if (WebhookVerifier.standard(service.secret())
          .verify(name -> request.header(name).orElse(""), request.body(), dated)) {
        return signed(answer, request, service.secret());
      }
    }
    return answer;
  }

  static FakeResponse signed(FakeResponse answer, FakeRequest request, String secret)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(
        new SecretKeySpec(
            Base64.getDecoder().decode(secret.replaceFirst("^whsec_", "")), ALGORITHM));
    mac.update(
        (request.header("webhook-signature").orElseThrow() + "." + answer.status() + ".")
            .getBytes(UTF_8));
    return answer.withHeader(
        "skald-signature", "v1," + Base64.getEncoder().encodeToString(mac.doFinal(answer.body())));
  }
}
