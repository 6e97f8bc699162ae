package dev.skald.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BucketAddressTest {
  private static final URI STORE = URI.create("http://127.0.0.1:1");

  @ParameterizedTest
  @CsvSource({"s3://old,''", "s3://old/,''", "s3://old/a,a/", "s3://old/a/b.1/,a/b.1/"})
  void aPrefixIsAWholeFolder(String url, String prefix) {
    BucketAddress address = new BucketAddress(url, STORE, "auto");

    assertThat(address.bucket()).isEqualTo("old");
    assertThat(address.prefix()).isEqualTo(prefix);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://",
        "s3:///a",
        "s3://Old",
        "s3://old//a",
        "s3://old/../a",
        "s3://old/a b",
        "old/a"
      })
  void aUrlThatAStoreMightReadOtherwiseIsRefused(String url) {
    assertThatThrownBy(() -> new BucketAddress(url, STORE, "auto"))
        .hasMessageContaining("s3://BUCKET/PREFIX");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "localhost:1",
        "ftp://localhost",
        "http://localhost/old",
        "http://a:secret@localhost"
      })
  void anEndpointIsOnlyAHostAndAPort(String endpoint) {
    assertThatThrownBy(() -> new BucketAddress("s3://old", URI.create(endpoint), "auto"))
        .hasMessageContaining("https://HOST")
        .hasMessageNotContaining("secret");
  }
}
