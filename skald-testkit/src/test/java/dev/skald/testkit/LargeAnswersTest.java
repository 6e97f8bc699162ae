package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Exposed;
import dev.skald.api.Query;
import dev.skald.api.View;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.wire.Bytes;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeAnswersTest {
  private static final String TEXT = "x".repeat(200_000);

  public record Doc() {
    @Exposed
    public record Read() implements Query<Doc, String> {
      @Override
      public String read(Doc doc, View view) {
        return TEXT;
      }
    }
  }

  @Test
  void aBatchOverManyShardsHoldsBoundedAnswersAndItsRepeatsGetTheRest() {
    Settings small = new Settings(Duration.ofHours(1), 4 << 20, 64);
    Cluster cluster =
        new Cluster(
            App.named("docs").object("doc", new Doc()), new Layout(1, 1, 32, small), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    List<Request> left =
        IntStream.range(0, 100)
            .<Request>mapToObj(i -> Request.call("doc", "d" + i, "read", Bytes.EMPTY, ""))
            .toList();

    for (int attempt = 0; attempt < 3 && !left.isEmpty(); attempt++) {
      List<Response> answers = new ArrayList<>();
      cluster.node(0).submit(left, answers::addAll);
      cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);

      assertThat(answers.stream().mapToLong(answer -> answer.body().length).sum())
          .isLessThan(10 << 20);
      assertThat(answers)
          .allMatch(answer -> answer.code().succeeded() || answer.code().isTransient());
      left =
          IntStream.range(0, left.size())
              .filter(i -> !answers.get(i).code().succeeded())
              .mapToObj(left::get)
              .toList();
    }

    assertThat(left).isEmpty();
  }
}
