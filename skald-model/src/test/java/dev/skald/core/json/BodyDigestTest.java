package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyDigestTest {
  private static long exact(String json) {
    return BodyDigest.exact("h", json.replace('\'', '"').getBytes(UTF_8));
  }

  private static long loose(String json) {
    return BodyDigest.loose("h", json.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void theHashesNeverChange() {
    String body = "{'b':['y','x',null],'a':1.0,'c':null,'long':'" + "z".repeat(200) + "'}";
    assertThat(new long[] {exact(body), loose(body)})
        .containsExactly(-6360425545572908800L, 3508789979809447893L);
  }

  @Test
  void bodiesSortAlikeWhateverTimeTheyShare() {
    String bill = "{\"line\":{\"ref\":%d,\"at\":%d,\"title\":\"" + "z".repeat(200) + "\"}}";
    for (int time = 100; time < 140; time++) {
      byte[] first = BodyDigest.looseForm(bill.formatted(1, time).getBytes(UTF_8));
      byte[] second = BodyDigest.looseForm(bill.formatted(2, time).getBytes(UTF_8));

      assertThat(Arrays.compare(first, second)).isNegative();
    }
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
    assertThat(BodyDigest.exact("Aa", new byte[0]))
        .isNotEqualTo(BodyDigest.exact("BB", new byte[0]));
  }

  @Test
  void theLooseHashIsTheSameFromAnotherJvmOrALaterBuild() {
    long first = loose("{'tags':[['a','b'],['c']],'n':1}");
    assertThat(loose("{'tags':[['c'],['b','a']],'n':1,'note':null,'more':[]}")).isEqualTo(first);
    assertThat(loose("{'tags':[['a','c'],['b']],'n':1}")).isNotEqualTo(first);
    assertThat(loose("{'tags':[['a','b'],['c']],'n':2}")).isNotEqualTo(first);
  }
}
