package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.net.URI;
import org.junit.jupiter.api.Test;

/** Requests that formats 2 and 3 saved keep their keys, and obey the same rules. */
class OldHistoryTest {
  private static final URI BANK = URI.create("http://bank.test/");

  // Format 3's notes on a request.
  private static final int NONE = 0;
  private static final int HAS_BUILD = 4;
  private static final int FOLLOWED = 32;

  @Test
  void anActionRepeatsItsRequestAndGoesOn() {
    Requests requests = saved("old-key", HAS_BUILD | FOLLOWED);
    Http.Request again = post("/customers", 1).header("Idempotency-Key", "old-key");

    assertThat(requests.ask(again, false).request().headers()).containsValue("old-key");
    assertThat(requests.ask(post("/charges", 2), false).request().headers()).containsValue("call");
  }

  @Test
  void anHttpActionSendsWhatWasSaved() {
    Http.Request sent = saved("old-key", NONE).ask(post("/customers", 2), true).request();

    assertThat(sent.headers()).containsEntry("Idempotency-Key", "old-key");
    assertThat((byte[]) sent.body()).asString(UTF_8).isEqualTo("1");
  }

  @Test
  void unlessAnotherRequestFollowedIt() {
    Requests requests = saved("call", HAS_BUILD | FOLLOWED);

    assertThatThrownBy(() -> requests.ask(post("/customers", 2), true))
        .hasMessageContaining("body differs");
  }

  /** Format 2 has no notes on any request. */
  @Test
  void orMayHaveFollowedIt() {
    Requests requests = saved("call", NONE);

    assertThatThrownBy(() -> requests.ask(post("/charges", 1), true))
        .hasMessageContaining("method or path differs");
  }

  private static Http.Request post(String path, int body) {
    return Http.post(BANK.resolve(path), body);
  }

  /** An attempt at a call that has posted 1 to /customers, after its row has been rewritten. */
  private static Requests saved(String key, int notes) {
    Output row = new Output(64).varint(5).varint(1).varint(1).varint(0).varint(0).string("reset");
    row.varint(1).string(key).string("POST").string("/customers").string("application/json");
    row.bool(false).bytes("1".getBytes(UTF_8)).u8(notes);
    if ((notes & HAS_BUILD) != 0) {
      row.i64(7);
    }
    Input in = new Input(row.toBytes());
    byte[] action = "{}".getBytes(UTF_8);
    Output rewritten = new Output(64);
    OldHistory.read(in, action).writeTo(rewritten, action, "call");
    assertThat(in.remaining()).isZero();

    History history = History.read(new Input(rewritten.toBytes()), action, "call");
    return new Requests("call", KeyPolicy.DEFAULT, history.trail(), true, false);
  }
}
