package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ParsersTest {
  /** It needs a JVM of its own, whose compiler has seen no other document. */
  static final class EmptyObjectsAndThenADigit {
    public static void main(String[] args) {
      byte[] empty = "{}".getBytes(UTF_8);
      for (int i = 0; i < 30_000; i++) {
        Json.fingerprint(empty);
      }
      System.out.print(Json.fingerprint("0".getBytes(UTF_8)));
    }
  }

  @Test
  void noParserGetsANameFromAnother() {
    byte[] json = "{\"order-17\":1}".getBytes(UTF_8);
    record Prices(Map<String, Integer> prices) {}
    byte[] body = "{\"prices\":{\"order-17\":1}}".getBytes(UTF_8);

    for (Supplier<Iterable<String>> names :
        List.<Supplier<Iterable<String>>>of(
            () -> Json.tree(json).propertyNames(),
            () -> ClientJson.of(Prices.class).read(body).prices.keySet(),
            () -> OutsideJson.read(body, Prices.class).prices.keySet())) {
      assertThat(names.get().iterator().next())
          .isEqualTo("order-17")
          .isNotSameAs(names.get().iterator().next());
    }
  }

  @Test
  void malformedUtf8IsRefusedAndNeverReplaced() {
    record Note(String text) {}
    ClientJson<Note> notes = ClientJson.of(Note.class);

    for (int padding : List.of(0, 100_000)) {
      String start = "{\"text\":\"" + "x".repeat(padding);
      byte[] malformed = (start + "\u00e9\"}").getBytes(ISO_8859_1);
      assertThatThrownBy(() -> notes.read(malformed))
          .isInstanceOf(BadJsonException.class)
          .hasMessage("The body is not UTF-8, at byte " + start.length());
      assertThatThrownBy(() -> OutsideJson.read(malformed, Note.class))
          .isInstanceOf(BadJsonException.class);
      assertThat(notes.read(("\uFEFF" + start + "\uFFFD\"}").getBytes(UTF_8)).text)
          .endsWith("\uFFFD");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM", "UTF-32", "X-UTF-32LE-BOM"})
  void aServiceMayAnswerInWideTextButAClientIsToldToUseUtf8(String encoding) {
    record Charge(String id, long cents) {}
    byte[] json = "{\"id\":\"\u00e9\uD83D\uDE00\",\"cents\":5}".getBytes(Charset.forName(encoding));

    assertThat(OutsideJson.read(json, Charge.class)).isEqualTo(new Charge("\u00e9\uD83D\uDE00", 5));
    assertThat(OutsideJson.read(json, JsonNode.class).path("cents").asLong()).isEqualTo(5);
    assertThatThrownBy(() -> ClientJson.of(Charge.class).read(json))
        .hasMessageContainingAll("UTF-16", "Send it in UTF-8");
  }

  @Test
  void aDocumentOfOneByteIsReadAfterManyOfTwo() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-cp",
                System.getProperty("java.class.path"),
                EmptyObjectsAndThenADigit.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8))
        .endsWith(Long.toString(Json.fingerprint("0".getBytes(UTF_8))));
  }
}
