package dev.skald.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Leaders;
import dev.skald.model.catalog.Catalog;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ContactTest {
  private long millis;

  /** Loses every frame. */
  private final Loop loop =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "millis" -> millis;
                    case "random" -> new SplittableRandom(1);
                    default -> null;
                  });

  @Test
  void aNodesOwnRefusalsAreNoSignOfALeader() {
    ClusterMap clusterMap = new ClusterMap(Topology.even(3, 1), List.of());
    Catalog catalog = new Catalog(App.named("none"));
    Gateway gateway =
        new Gateway(loop, 0, clusterMap, new Leaders(clusterMap), catalog, Settings.DEFAULT);
    Request large = Request.invoke("type", "key", "handler", new byte[Request.MAX_BODY], "");
    List<Response> answers = new ArrayList<>();
    while (answers.isEmpty()) {
      gateway.submit(List.of(large), answers::addAll);
    }
    assertThat(answers.getFirst().status()).isEqualTo(429);

    Contact contact = new Contact(loop);
    for (; millis < 3000; millis += Leaders.TICK_MILLIS) {
      assertThat(contact.check(false, clusterMap.topology().shards(), gateway)).isFalse();
    }
  }
}
