package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A page of another origin watches one wallet in Chromium, while its node is killed. */
@Timeout(300)
class BrowserWatchTest {
  private static final String LISTEN =
      """
      url => {
        window.seen = [];
        new EventSource(url).onmessage = ({data}) => {
          const {state, skipped} = JSON.parse(data);
          seen.push(state.balance + (skipped ? " skipped" : ""));
        };
      }""";
  private static final String POLL =
      "url => fetch(url, {headers: {Prefer: 'wait=1'}}).then(r => r.status, () => 'blocked')";

  @TempDir Path dir;

  @Test
  void aPageFollowsItsWalletThroughTheDeathOfItsNode() throws Exception {
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("<html></html>".getBytes(UTF_8));
          exchange.close();
        });
    site.start();
    String origin = "http://127.0.0.1:" + site.getAddress().getPort();
    try (Chromium chromium = Chromium.launch();
        RealCluster cluster =
            RealCluster.up(dir, "--set=watchOrigins=https://shop.example, " + origin)) {
      String token =
          cluster.insist("POST", "/v1/watch-tokens/wallet/c1", "").body().path("token").asString();
      String node = cluster.description().at("/nodes/0/http").asString();
      String url = node + "/v1/objects/wallet/c1/watch?token=" + token;

      Page page = chromium.browser().newPage();
      page.navigate(origin.replace("127.0.0.1", "localhost"));
      assertThat(page.evaluate(POLL, url)).isEqualTo("blocked");
      page.navigate(origin);
      assertThat(page.evaluate(POLL, url)).isEqualTo(200);
      assertThat(page.evaluate(POLL, url.replace("/c1/", "/c2/"))).isEqualTo(401);

      page.evaluate(LISTEN, url);
      page.waitForFunction("seen.length == 1");
      cluster.call("wallet/c1/deposit", "{'amount': 5}");
      page.waitForFunction("seen.length == 2");
      cluster.kill("n1");
      cluster.call("wallet/c1/deposit", "{'amount': 5}");
      cluster.call("wallet/c1/deposit", "{'amount': 5}");
      Cli.succeed("up", "--dir", dir);
      page.waitForFunction("seen.length == 3");
      cluster.call("wallet/c1/deposit", "{'amount': 5}");
      page.waitForFunction("seen.length == 4");
      assertThat(page.evaluate("seen")).isEqualTo(List.of("0", "5", "15 skipped", "20"));
    } finally {
      site.stop(0);
    }
  }
}
