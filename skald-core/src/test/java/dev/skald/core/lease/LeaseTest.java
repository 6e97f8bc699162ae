package dev.skald.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Service;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private final LoneShard loop = new LoneShard(Topology.even(1, 1).shardOf(0));
  private final Lease lease =
      loop.newContext()
          .env
          .leases()
          .of(
              Service.of("mail", String.class, "")
                  .withKeyLifetime(Duration.ofHours(3))
                  .withLimits(100, 0),
              0);
  private final Lease.Claim claim = lease.join(loop, 0);

  private void grant(long askedAt, long total, long now) {
    lease.receive(new Grant(0, askedAt, total, 1), now);
  }

  @Test
  void aLeaseRunsFromItsRequestAndNotFromItsGrant() {
    grant(0, 3, 900);
    long first = lease.take(claim, 900);
    long second = lease.take(claim, 900);

    assertThat(lease.depart(first, 999)).isTrue();
    assertThat(lease.depart(second, 1000)).isFalse();
    assertThat(lease.take(claim, 1000)).isEqualTo(Lease.NONE);
  }

  @Test
  void onlyARenewalThatComesInTimeKeepsPermits() {
    grant(0, 3, 0);
    long first = lease.take(claim, 0);
    long second = lease.take(claim, 0);
    grant(500, 3, 600);
    assertThat(lease.depart(first, 1400)).isTrue();

    grant(1400, 3, 1500);
    assertThat(lease.depart(second, 1500)).isFalse();
    assertThat(lease.take(claim, 1500)).isEqualTo(Lease.NONE);
  }

  @Test
  void aServerDoesNotRenewPermitsOfWhichItHasNotHeard() {
    grant(0, 5, 600);
    grant(500, 2, 610);
    assertThat(lease.take(claim, 1000)).isEqualTo(Lease.NONE);
  }

  @Test
  void oneOf600NodesAsksAtOnceAFewTimesAndThenKeepsToItsShareOfReports() {
    for (int now = 0; now < 3000; now++) {
      lease.receive(new Grant(0, now, now, 600), now);
      lease.take(claim, now);
      lease.report(claim, 1, 0, now);
      lease.report(claim, 0, 0, now);
      assertThat(loop.sent).hasSize(Math.min(now + 1, 4 + now / 150));
    }
  }

  @Test
  void aGrantCountsOnceAndOnlyForTheRunThatAsked() {
    grant(0, 1, 0);
    grant(0, 1, 1);
    lease.receive(new Grant(7, 0, 9, 1), 2);
    assertThat(lease.take(claim, 2)).isNotEqualTo(Lease.NONE);
    assertThat(lease.take(claim, 2)).isEqualTo(Lease.NONE);
  }
}
