package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skald.core.request.Request;
import dev.skald.node.http.Rejection;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchTest {
  private static final String KEY = "caf\u00e9";

  /** A repeat is known by its bytes. */
  @Test
  void aKeyThatAHeaderWouldChangeOrCannotHoldIsRefused() throws Rejection {
    String batch = "[{\"type\":\"t\",\"key\":\"k\",\"handler\":\"h\",\"%s\":\"%s\"}]";
    for (String field : List.of("idempotencyKey", "after")) {
      for (String key : List.of(" a", "a ", "a\\t", "a\\nb", "a\\u0000b", " ")) {
        assertThat(refusalOf(batch.formatted(field, key).getBytes(UTF_8))).contains(field);
      }
      assertThat(read(batch.formatted(field, "a \u00e9%20").getBytes(UTF_8))).hasSize(1);
    }
  }

  @Test
  void everyBodyKeepsItsBytes() throws Rejection {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<String> bodies =
          Stream.generate(() -> anyBody(random))
              .limit(1 + random.nextInt(Batch.MAX_CALLS))
              .toList();
      String mark = random.nextBoolean() ? "\uFEFF" : "";

      List<Request.Invoke> calls = read((mark + batchOf(bodies, random)).getBytes(UTF_8));

      assertThat(calls.stream().map(call -> new String(call.body(), UTF_8)).toList())
          .isEqualTo(bodies);
      assertThat(calls).allMatch(call -> call.address().key().equals(KEY));
    }
  }

  @Test
  void anotherEncodingIsRefusedByName() {
    String batch = batchOf(List.of("{}"), new Random(1));

    assertThat(refusalOf(batch.getBytes(UTF_16))).contains("UTF-16");
    assertThat(refusalOf(batch.getBytes(ISO_8859_1))).contains("not UTF-8");
  }

  private static String refusalOf(byte[] batch) {
    return new String(
        catchThrowableOfType(Rejection.class, () -> read(batch)).answer().body(), UTF_8);
  }

  private static String anyBody(Random random) {
    String text = '"' + "a\u00e9\u20ac\uD83D\uDE00\\u00e9\\n".repeat(random.nextInt(9)) + '"';
    return switch (random.nextInt(7)) {
      case 0 -> text;
      case 1 -> Long.toString(random.nextLong());
      case 2 -> Double.toString(random.nextGaussian() * 1e9);
      case 3 -> Boolean.toString(random.nextBoolean());
      case 4 -> "[ " + text + ",\r\n0 ]";
      case 5 -> "0";
      default -> "{" + text + " : {}}";
    };
  }

  private static String batchOf(List<String> bodies, Random random) {
    List<String> gaps = List.of("", "", " ", "\r\n", "\n\t ");
    return bodies.stream()
        .map(
            body ->
                "{\"type\":\"t\",\"key\":\"%1$s\",\"body\"%2$s:%2$s%3$s%2$s,\"handler\":\"h\"}"
                    .formatted(KEY, gaps.get(random.nextInt(gaps.size())), body))
        .collect(joining(",", "[", "]"));
  }

  private static List<Request.Invoke> read(byte[] batch) throws Rejection {
    return Batch.read(batch, "", "", calls -> false);
  }
}
