package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.core.call.outgoing.Outgoing;
import java.math.BigDecimal;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** A service is sent the values that the action gave, or nothing. */
class RequestBodiesTest {
  private static final URI BANK = URI.create("http://bank.test/");

  record Money(long cents) {}

  @Test
  void aFormsNumbersHaveNoExponent() {
    Map<String, ?> fields =
        Map.of("a", 1.25e7, "b", new BigDecimal("1E+2"), "c", 1e-4f, "d", 2.0, "e", "String[1]");

    assertThat(sent(Http.form(BANK, fields)))
        .isEqualTo("a=12500000&b=100&c=0.0001&d=2.0&e=String%5B1%5D");
  }

  @Test
  void aFormRefusesWhatIsNoSingleValue() {
    for (Object value :
        List.of(
            Optional.of("x"),
            OptionalInt.empty(),
            List.of("card"),
            Map.of(),
            new int[1],
            new Money(1),
            Double.NaN)) {
      assertThatThrownBy(() -> Http.form(BANK, Map.of("types", value)))
          .hasMessageContaining("types");
    }
  }

  @Test
  void textIsSentInItsDeclaredCharset() {
    String type = "text/xml; Charset=\"ISO-8859-1\"";

    assertThat(sent(Http.post(BANK, "é").header("Content-Type", type))).isEqualTo("é");
    assertThatThrownBy(() -> sent(Http.post(BANK, "€").header("Content-Type", type)))
        .hasMessageContaining("ISO-8859-1");
  }

  private static String sent(Http.Request request) {
    return new String((byte[]) Outgoing.encoded(request).body(), ISO_8859_1);
  }
}
