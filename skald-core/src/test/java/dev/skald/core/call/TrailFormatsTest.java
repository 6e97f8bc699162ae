package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.core.call.outgoing.Requests;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.call.outgoing.Trail;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What each format saves of a hand-over that left nothing behind, and of a request's query. */
class TrailFormatsTest {
  private static final String KEY = "call";

  @Test
  void format4SavesNeitherAndIsReadAsIfSomethingMayStand() {
    Output expected = new Output(64).bool(true).string("next").bytes(Bytes.EMPTY).varint(1).i64(7);
    expected.varint(1).u8(8 | 16 | 32).string("bank.test").string("/pay").bytes(new byte[] {'1'});
    Trail trail = trailIn(4);

    assertThat(written(trail)).isEqualTo(expected.varint(0).bool(false).toBytes());
    assertThat(trail.earlierMayStand()).isFalse();
    assertThat(reread(trail).earlierMayStand()).isTrue();
    assertThat(asking(reread(trail), "first-shop", 5).objection()).isNull();
  }

  @Test
  void format5SavesBoth() {
    Trail trail = reread(trailIn(5));

    assertThat(written(trail)).asString(ISO_8859_1).doesNotContain("first-shop");
    assertThat(trail.earlierMayStand()).isFalse();
    assertThat(asking(trail, "first-shop", 5).objection()).isNull();
    assertThatThrownBy(() -> asking(trail, "second-shop", 5)).hasMessageContaining("merchant");
  }

  private static Trail trailIn(int format) {
    Successor.Earlier earlier = Successor.Earlier.after(null, false, format);
    Trail trail = Trail.NONE.handedTo(new Successor("next", Bytes.EMPTY, List.of(7L), earlier));
    return trail.sending(asking(trail, "first-shop", format).saved());
  }

  private static Requests asking(Trail trail, String merchant, int format) {
    Requests requests = new Requests(KEY, KeyPolicy.DEFAULT, trail, true, false, format);
    requests.ask(Http.post(URI.create("http://bank.test/pay?merchant=" + merchant), 1), false);
    return requests;
  }

  private static byte[] written(Trail trail) {
    Output out = new Output(64);
    trail.writeTo(out, Bytes.EMPTY, KEY);
    return out.toBytes();
  }

  private static Trail reread(Trail trail) {
    return Trail.read(new Input(written(trail)), Bytes.EMPTY, KEY);
  }
}
