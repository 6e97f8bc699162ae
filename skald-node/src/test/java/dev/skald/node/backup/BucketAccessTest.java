package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.node.config.BucketAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of credentials, as people save them. */
class BucketAccessTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=s/e+c#=\n",
        "AWS_ACCESS_KEY_ID=\"id\"\r\nAWS_SECRET_ACCESS_KEY='s/e+c#='\r\n",
        "export AWS_ACCESS_KEY_ID=id # backups\nexport AWS_SECRET_ACCESS_KEY=\"s/e+c#=\"\n#AWS_ACCESS_KEY_ID=old",
        "[default]\naws_access_key_id = id\naws_secret_access_key = s/e+c#=\n[other]\naws_access_key_id = no"
      })
  void eachOrdinaryFormReadsTheSame(String text) throws IOException {
    BucketAccess access = load(text);

    assertThat(access.accessKeyId()).isEqualTo("id");
    assertThat(access.secretAccessKey()).isEqualTo("s/e+c#=");
  }

  @Test
  void noOtherProfileStandsInForTheDefault() {
    assertThatThrownBy(() -> load("[prod]\naws_access_key_id = id\naws_secret_access_key = secret"))
        .hasMessageContaining("[default]");
  }

  private BucketAccess load(String credentials) throws IOException {
    return BucketAccess.load(
        new BucketAddress("s3://backups/shop", URI.create("http://127.0.0.1:1"), "us-east-1"),
        Files.writeString(dir.resolve("key"), "0".repeat(64)),
        Files.writeString(dir.resolve("credentials"), credentials));
  }
}
