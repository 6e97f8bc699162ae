package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cancel that names a step, as {@code skald bulk cancel} sends for a saga that it has listed. */
class CancelAtStepTest {
  private static final App APP =
      App.named("visits")
          .saga(
              Saga.of(
                  "visit",
                  String.class,
                  plan -> {
                    plan.awaitSignal("arrive", Boolean.class, Duration.ofDays(1));
                    return plan.awaitSignal("leave", Boolean.class, Duration.ofDays(1));
                  }));

  private final Cluster cluster = new Cluster(APP, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);

  @Test
  void aSagaThatHasMovedOnIsLeftAlone() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000); // It agrees on its format.
    ask(Request.start("visit", "v", Json.write(""), 0));
    ask(Request.signal("visit", "v", "arrive", Json.write(true)));

    assertThat(cancelAt("arrive").code()).isEqualTo(ResultCode.CONFLICT);
    assertThat(status()).isEqualTo("running");

    assertThat(cancelAt("leave").code()).isEqualTo(ResultCode.OK);
    assertThat(status()).isEqualTo("compensated");
    assertThat(cancelAt("leave").code()).as("a repeat").isEqualTo(ResultCode.OK);
  }

  private Response cancelAt(String step) {
    return ask(new Request.CancelAt(new Address("visit", "v"), "", step));
  }

  private String status() {
    return Json.tree(ask(Request.inspect("visit", "v")).body()).path("status").asString();
  }

  private Response ask(Request request) {
    List<Response> answers = new ArrayList<>();
    cluster.node(0).submit(List.of(request), answers::addAll);
    cluster.time().runFor(500);
    return answers.getFirst();
  }
}
