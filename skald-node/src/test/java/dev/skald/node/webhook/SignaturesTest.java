package dev.skald.node.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.skald.api.WebhookVerifier;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The built-in verifiers, on signatures that other programs made. */
class SignaturesTest {
  /** From {@code openssl dgst -sha256 -hmac whsec_example}. */
  private static final String STRIPE =
      "2f6f24854ba5c8d505c37e6fc0a06fc74456f1a4042208e7acdd4bd0bdbd599e";

  /** The test vector of the Standard Webhooks libraries. */
  private static final String STANDARD = "g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t=1700000000,v1=SIG               | evt_1 |    0 | true
          t=1700000000,v1=00,v1=SIG,v0=00   | evt_1 |  300 | true
          v1=SIG,t=1700000000               | evt_1 | -300 | true
          t=1700000000,v1=SIG               | evt_1 |  301 | false
          t=1700000000,v1=SIG               | evt_1 | -301 | false
          t=1700000000,v1=SIG               | evt_2 |    0 | false
          t=1700000001,v1=SIG               | evt_1 |    0 | false
          t=1700000900,t=1700000000,v1=SIG  | evt_1 |  900 | false
          t=1700000000,v0=SIG               | evt_1 |    0 | false
          t=1700000000,v1=                  | evt_1 |    0 | false
          t=99999999999999999999,v1=SIG     | evt_1 |    0 | false
          v1=SIG                            | evt_1 |    0 | false
          ''                                | evt_1 |    0 | false
          """)
  void stripe(String header, String event, int age, boolean accepted) {
    var headers = Map.of("stripe-signature", header.replace("SIG", STRIPE));
    byte[] body = ("{\"id\":\"" + event + "\"}").getBytes(UTF_8);
    Instant now = Instant.ofEpochSecond(1_700_000_000L + age);

    assertThat(verify(WebhookVerifier.stripe("whsec_old", "whsec_example"), headers, body, now))
        .isEqualTo(accepted);
    assertThat(verify(WebhookVerifier.stripe("whsec_old"), headers, body, now)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v1,SIG                | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 |    0 | true
          v1a,AA== v1,! v1,SIG  | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 |  300 | true
          v1,SIG                | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 |  301 | false
          v1,SIG                | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 | -301 | false
          v1,SIG                | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232315 |    0 | false
          v1,SIG                | msg_other                    | 2432232314 |    0 | false
          v2,SIG                | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 |    0 | false
          ''                    | msg_p5jXN8AQM9LWM0D4loKWxJek | 2432232314 |    0 | false
          """)
  void standard(String signature, String id, long number, int age, boolean accepted) {
    var headers =
        Map.of(
            "webhook-id",
            id,
            "webhook-timestamp",
            "1614265330",
            "webhook-signature",
            signature.replace("SIG", STANDARD));
    byte[] body = ("{\"test\": " + number + "}").getBytes(UTF_8);
    Instant now = Instant.ofEpochSecond(1_614_265_330L + age);
    String key = "MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";

    assertThat(verify(WebhookVerifier.standard(key), headers, body, now)).isEqualTo(accepted);
    assertThat(verify(WebhookVerifier.standard("AAAA", "whsec_" + key), headers, body, now))
        .isEqualTo(accepted);
    assertThat(verify(WebhookVerifier.standard("AAAA"), headers, body, now)).isFalse();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"", "whsec_", "whsec_AAAA\n"})
  void aSecretThatWasNotSetProperlyIsRefusedAtOnce(String secret) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WebhookVerifier.stripe(secret))
        .withMessageContaining("secret");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WebhookVerifier.standard(secret))
        .withMessageContaining("secret");
  }

  @Test
  void aStandardSecretIsBase64() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WebhookVerifier.standard("whsec_not-base-64"))
        .withMessage("A Standard Webhooks secret must be in Base64");
  }

  private static boolean verify(
      WebhookVerifier verifier, Map<String, String> headers, byte[] body, Instant now) {
    return verifier.verify(name -> headers.getOrDefault(name, ""), body, now);
  }
}
