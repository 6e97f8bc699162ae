package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  @Test
  void aCheckThatFailsHoldsBackNoWork() {
    Leaderless cluster = new Leaderless();
    UpgradeCheck check =
        new UpgradeCheck(cluster, new Manifest(7, new TreeSet<>(), Schema.empty()));

    assertThatThrownBy(() -> check.run(1000, 1000)).hasMessageContaining("no leader");
    assertThat(cluster.announced).isFalse();
  }
}
