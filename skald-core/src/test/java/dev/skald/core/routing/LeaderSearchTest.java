package dev.skald.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderSearchTest {
  @Test
  void aReplicasTroubleIsBlamedOnlyUntilThatReplicaHasNone() {
    LeaderSearch search = new LeaderSearch(0);
    search.heard(1, 0, "the disk is full");
    search.heard(2, 0, "");
    assertThat(search.reason()).endsWith(": the disk is full");

    search.heard(1, 0, "");

    assertThat(search.reason()).isEqualTo(LeaderSearch.NO_LEADER);
  }
}
