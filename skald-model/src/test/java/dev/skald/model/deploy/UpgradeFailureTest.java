package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class UpgradeFailureTest {
  /** It takes the announcement, but one of its shards can't say what it needs. */
  private static final class Leaderless implements UpgradeCheck.Cluster {
    boolean announced;

    @Override
    public BuildsView announce(Announcement next) {
      announced = true;
      return new BuildsView(7, true, List.of(), "next", List.of("handler a.b"), Map.of());
    }

    @Override
    public void withdraw() {
      announced = false;
    }

    @Override
    public JsonNode needs(String cursor) {
      throw new UncheckedIOException(new IOException("the shard has no leader"));
    }

    @Override
    public long millis() {
      return 0;
    }

    @Override
    public void sleep(long millis) {}
  }

  /** Its stored work needs an action for a minute. */
  private static final class Draining implements UpgradeCheck.Cluster {
    long now;

    @Override
    public BuildsView announce(Announcement next) {
      return new BuildsView(7, true, List.of(), "next", List.of("action a.b"), Map.of());
    }

    @Override
    public void withdraw() {}

    @Override
    public JsonNode needs(String cursor) {
      List<?> needs = now < 60_000 ? List.of(Map.of("part", "action a.b", "count", 8)) : List.of();
      return Json.tree(Json.write(Map.of("needs", needs)));
    }

    @Override
    public long millis() {
      return now;
    }

    @Override
    public void sleep(long millis) {
      now += millis;
    }
  }

  @Test
  void workThatNeedsAnActionGetsTheWholeTimeOut() {
    Manifest bare = new Manifest(7, new TreeSet<>(), Schema.empty());
    Draining patient = new Draining();

    new UpgradeCheck(patient, bare).run(300_000, 15_000);

    assertThat(patient.now).isEqualTo(60_000);
    assertThatThrownBy(() -> new UpgradeCheck(new Draining(), bare).run(20_000, 15_000))
        .hasMessageContaining("action a.b, needed by 8");
  }

  @Test
  void aCheckThatFailsHoldsBackNoWork() {
    Leaderless cluster = new Leaderless();
    UpgradeCheck check =
        new UpgradeCheck(cluster, new Manifest(7, new TreeSet<>(), Schema.empty()));

    assertThatThrownBy(() -> check.run(1000, 1000)).hasMessageContaining("no leader");
    assertThat(cluster.announced).isFalse();
  }
}
