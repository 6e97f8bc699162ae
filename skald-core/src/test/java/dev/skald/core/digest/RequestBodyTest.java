package dev.skald.core.digest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Codec;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Repeats of a request whose digest an earlier release stored. */
class RequestBodyTest {
  record Order(Set<String> tags, long cents) {}

  private static final String FIRST = "{'tags':['a','b'],'cents':5}";
  private static final String REORDERED = "{'cents':5, 'tags':['a','b']}";
  private static final String RESPELT = "{'tags':['b','a'],'cents':'5'}";
  private static final String ANOTHER = "{'tags':['a','b'],'cents':6}";

  // As those releases hashed FIRST for the handler "pay".
  private static final RequestDigest FORMAT_2 =
      RequestDigest.ofEarlierRelease(3056303379360815444L, 0);
  private static final RequestDigest FORMAT_3 =
      RequestDigest.ofEarlierRelease(-6111696243071318435L, 7953723770843436929L);

  private final Context context =
      new LoneShard(Topology.even(1, 2).shards().getFirst()).newContext();

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  @SuppressWarnings("unchecked")
  private boolean repeats(RequestDigest first, String body, byte @Nullable [] firstBody)
      throws Failure {
    Codec<Object> codec = Codec.of((Class<Object>) (Class<?>) Order.class);
    RequestDigest stored = RequestDigest.read(new Input(first.writeTo(new Output(32)).toBytes()));
    return RequestBody.fromClient(context, new Address("till", "t"), "pay", json(body))
        .repeats(stored, List.of(codec), () -> firstBody);
  }

  @Test
  void format3NeedsNoFirstBody() throws Failure {
    assertThat(repeats(FORMAT_3, REORDERED, null)).isTrue();
    assertThat(repeats(FORMAT_3, RESPELT, null)).isTrue();
    assertThat(repeats(FORMAT_3, ANOTHER, null)).isFalse();
  }

  @Test
  void format2NeedsItForAnythingButTheOrderOfFields() throws Failure {
    assertThat(repeats(FORMAT_2, REORDERED, null)).isTrue();
    assertThat(repeats(FORMAT_2, RESPELT, json(FIRST))).isTrue();
    assertThat(repeats(FORMAT_2, ANOTHER, json(FIRST))).isFalse();
    assertThatThrownBy(() -> repeats(FORMAT_2, RESPELT, null))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ResultCode.GONE));
  }
}
