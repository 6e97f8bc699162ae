package dev.skald.core.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void everySagaRunsToItsEnd() {
    List<String> ends =
        Rehearsal.run(200).stream()
            .map(answer -> Json.tree(answer.body()).path("status").asString())
            .toList();

    assertThat(ends).hasSize(200);
    assertThat(ends).filteredOn("completed"::equals).hasSize(180);
    assertThat(ends).filteredOn("compensated"::equals).hasSize(20);
  }
}
