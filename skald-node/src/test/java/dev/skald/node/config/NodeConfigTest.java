package dev.skald.node.config;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.environment.MemoryShares;
import dev.skald.core.port.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String TEXT =
      """
      version = 1
      cluster = "shop"
      node = "b"
      shards = 12
      memory = "2GiB"
      retention = "90m"
      [http]
      maxConnections = 50
      [[nodes]]
      name = "a"
      peer = "[::1]:9011"
      http = "http://[::1]:9010"
      [[nodes]]
      name = "b"
      peer = "127.0.0.1:9021"
      http = "http://127.0.0.1:9020"
      [[nodes]]
      name = "c"
      peer = "localhost:9031"
      http = "https://localhost:9030"
      [app]
      greeting = "héllo"
      limit = 5
      """;

  @TempDir Path dir;

  @Test
  void httpsConnectionsAreLimitedToWhatMemoryHolds() throws IOException {
    NodeConfig small =
        load(TEXT.replace("maxConnections = 50", "tls = true").replace("2GiB", "768MiB"));
    assertThat(small.http().maxConnections()).isEqualTo(Math.min(3712, ConfigReader.openFiles(50)));
  }

  @Test
  void idleConnectionsOutlastThoseOfLoadBalancersUnlessSetOtherwise() throws IOException {
    assertThat(load(TEXT).http().idleTimeout()).isGreaterThan(Duration.ofHours(1));
    assertThat(
            load(TEXT.replace("maxConnections = 50", "idleTimeout = '90s'")).http().idleTimeout())
        .isEqualTo(Duration.ofSeconds(90));
  }

  @Test
  void anErrorNeverQuotesTheAddressForTraces() {
    for (String url : List.of("ftp://a:secret@c", "http://a:secret @c", "http://a:secret@/")) {
      assertThatThrownBy(() -> load("traces = '" + url + "'\n" + TEXT))
          .hasMessageContaining("traces")
          .satisfies(e -> assertThat(Throwables.getStackTrace(e)).doesNotContain("secret"));
    }
  }

  @Test
  void anErrorNeverQuotesTheHeadersForTraces() {
    for (String text : List.of("secret", "a=%secret", "a=secret%0D%0Ab: c", "a=secret,")) {
      assertThatThrownBy(() -> load("traces = 'http://c'\ntracesHeaders = '" + text + "'\n" + TEXT))
          .hasMessageContaining("tracesHeaders is wrong")
          .satisfies(e -> assertThat(Throwables.getStackTrace(e)).doesNotContain("secret"));
    }
  }

  @Test
  void sizesAndTimesMayBeSpeltAsElsewhere() throws IOException {
    NodeConfig config = load(TEXT.replace("2GiB", "1.5Gi").replace("90m", "1h30m"));
    assertThat(config.memory().total()).isEqualTo(1536L << 20);
    assertThat(config.retention()).isEqualTo(Duration.ofMinutes(90));
  }

  @Test
  void readsValuesAndFillsInDefaults() throws IOException {
    NodeConfig config = load(TEXT);
    assertThat(config.node()).isEqualTo(1);
    assertThat(config.data()).isEqualTo(dir.resolve("data"));
    assertThat(config.http().listen()).isEqualTo(new Endpoint("127.0.0.1", 9020));
    assertThat(config.peer().listen()).isEqualTo(new Endpoint("127.0.0.1", 9021));
    assertThat(config.handlerTimeout()).isEqualTo(Duration.ofMillis(500));
    assertThat(config.settings().retention()).isEqualTo(Duration.ofMinutes(90));
    assertThat(3L * 12 * config.settings().checkpointBytes()).isBetween(256L << 20, 512L << 20);
    assertThat(config.settings().heapBytes())
        .isBetween(config.memory().heap() / 3, config.memory().heap() - (24 << 20));
    assertThat(config.app()).isEqualTo(Map.of("greeting", "héllo", "limit", "5"));
    assertThatThrownBy(() -> config.app("provider"))
        .hasMessageContaining("\"provider\" under [app]");
  }

  @Test
  void buffersAndFilesAreSharedOutAmongAllTheStoresThatTheFolderHolds() throws IOException {
    NodeConfig foundedSo = load(TEXT.replace("shards = 12", "shards = 48"));
    int checkpointBytes = foundedSo.settings().checkpointBytes();
    int files = foundedSo.filesPerStore();
    holdStores(48);

    NodeConfig restored = load(TEXT);
    assertThat(restored.settings().checkpointBytes()).isEqualTo(checkpointBytes);
    assertThat(restored.filesPerStore()).isEqualTo(files);
  }

  @Test
  void buffersStayWithinTheirShareAsARunningNodeGainsStores() throws IOException {
    holdStores(12);
    NodeConfig config = load(TEXT);
    ClusterMap map = config.clusterMap();
    MemoryShares shares = new MemoryShares(config.node(), map, config.settings());
    assertThat(shares.each()).isEqualTo(config.settings());

    while (map.topology().shards().size() < 48) {
      map.topology().shards().forEach(shard -> map.learn(shard.lowerHalf(), shard.upperHalf()));
    }

    Settings running = shares.each();
    assertThat(48 * running.cacheBytes()).isLessThanOrEqualTo(config.memory().objects());
    assertThat(3L * 48 * running.checkpointBytes()).isLessThanOrEqualTo(config.memory().batches());
  }

  private void holdStores(int count) throws IOException {
    for (int shard = 0; shard < count; shard++) {
      Files.createDirectories(dir.resolve("data/stores/" + shard));
    }
  }

  @Test
  void filesAsWindowsSavesThemReadTheSameOrSayWhyNot() throws IOException {
    assertThat(load("\uFEFF" + TEXT.replace("\n", "\r\n"))).isEqualTo(load(TEXT));
    Path wide = Files.writeString(dir.resolve("wide.toml"), TEXT, UTF_16LE);
    assertThatThrownBy(() -> NodeConfig.load(wide)).hasMessageContaining("save it as UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version = 1          | version = 2              | version must be 1
          retention            | Retention                | Retention is not a known key
          maxConnections       | loops                    | http.loops is not a known key
          limit = 5            | memory = "1GiB"          | app.memory belongs at the top
          shards = 12          | ''                       | shards is missing
          shards = 12          | shards = 0               | shards must be a whole number from 1
          shards = 12          | shards = 1.5             | shards must be a whole number
          shards = 12          | shards = twelve          | line 4: not valid TOML
          shards = 12          | node = "a"               | Duplicate key
          "2GiB"               | 2048                     | memory must be from "768MiB"
          "2GiB"               | "999999999GiB"           | memory must be from
          "90m"                | "90 fortnights"          | ms, s, m, h or d
          "90m"                | "6M"                     | retention could be minutes or months
          limit = 5            | data = "/big/disk"       | app.data belongs at the top
          node = "b"           | node = "d"               | node must be the name of one
          name = "c"           | name = "a"               | nodes[3].name is the same
          localhost:9031       | localhost                | nodes[3].peer is wrong
          localhost:9031       | localhost:99999          | from 1 to 65535
          https://localhost    | localhost                | nodes[3].http is wrong
          maxConnections = 50  | listen = "0.0.0.0:9020"  | http.tls must be true to listen on
          maxConnections = 50  | certificate = "web.crt"  | http.tls must be true when
          maxConnections = 50  | tls = "yes"              | true or false
          """)
  void mistakesNameTheFileAndTheKey(String from, String to, String message) {
    assertThatThrownBy(() -> load(TEXT.replace(from, to)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("node.toml", message);
  }

  @Test
  void offLoopbackNeedsTlsOrAProxy() throws IOException {
    String open = TEXT.replace("[http]", "[http]\nlisten = \"0.0.0.0:9020\"\n%s = true");
    assertThat(load(open.formatted("tls")).http().tls()).isNotNull();
    assertThat(load(open.formatted("tlsByProxy")).http().tls()).isNull();
  }

  private NodeConfig load(String text) throws IOException {
    return NodeConfig.load(Files.writeString(dir.resolve("node.toml"), text));
  }
}
