package dev.skald.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Options are only values, so nothing here opens a connection. */
class ClientOptionsTest {
  @Test
  void theTokenLeavesThisMachineInTheClearOnlyIfAskedFor() {
    List<URI> remote = List.of(URI.create("http://db1.example:9010"));
    assertThatThrownBy(() -> ClientOptions.of(remote, "t")).hasMessageContaining("in the clear");
    assertThat(ClientOptions.overPlainHttp(remote, "t").withTimeout(Duration.ofSeconds(1)).nodes())
        .isEqualTo(remote);
    for (String safe :
        List.of(
            "https://db1.example", "http://127.0.0.2:1", "http://LocalHost:1", "http://[::1]:1")) {
      assertThat(ClientOptions.of(List.of(URI.create(safe)), "t").nodes()).hasSize(1);
    }
  }
}
