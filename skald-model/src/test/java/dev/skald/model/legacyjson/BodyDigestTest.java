package dev.skald.model.legacyjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyDigestTest {
  private static long exact(String json) {
    return BodyDigest.of("h", Json.parser(json.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void theHashNeverChanges() {
    String body = "{'b':['y','x',null],'a':1.0,'c':null,'long':'" + "z".repeat(200) + "'}";
    assertThat(exact(body)).isEqualTo(-6360425545572908800L);
  }

  @Test
  void theExactHashFollowsMeaning() {
    assertThat(exact("\uFEFF{ 'b': ['\\u0078'], 'a': 1 }")).isEqualTo(exact("{'a':1,'b':['x']}"));
    assertThat(exact("")).isEqualTo(exact("{}"));
    assertThat(
            Stream.of(
                    "{}",
                    "[]",
                    "1",
                    "'1'",
                    "[1,2]",
                    "[2,1]",
                    "[[1],2]",
                    "[[1,2]]",
                    "{'a':null}",
                    "{'a':{'b':1}}",
                    "{'b':{'a':1}}",
                    "'\\ud800'",
                    "'\\ud801'",
                    "'?'")
                .map(BodyDigestTest::exact))
        .doesNotHaveDuplicates();
    assertThat(BodyDigest.of("Aa", Json.parser(new byte[0])))
        .isNotEqualTo(BodyDigest.of("BB", Json.parser(new byte[0])));
  }
}
