package dev.skald.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.Restores;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.Names;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Output;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An earlier release had restored the cluster that is being upgraded, or backed it up. */
class OldRestorationTest {
  private static final long BACKUP_AT = 1000;
  private static final long RELEASED_AT = 2000;

  private final LoneShard loop = new LoneShard(Topology.even(1, 1).shardOf(0));
  private final Rows rows = new Rows(loop.replica().state());

  private Restores upgrade(long releasedAt, Duration later) {
    byte[] old = new Output(32).varint(BACKUP_AT).varint(releasedAt).i64(77).toBytes();
    rows.put(Key.of(Table.BACKUP.key().u8(2)), new Row.Raw(old));
    OldRestoration.takeOver(rows, RELEASED_AT + later.toMillis());
    return new Restores(rows);
  }

  @Test
  void heldCallsStayHeld() {
    Restores restores = upgrade(Long.MAX_VALUE, Duration.ofDays(9));

    assertThat(restores.holdsCalls()).isTrue();
    assertThat(restores.doubtedSince(0)).isEqualTo(BACKUP_AT);
    assertThat(restores.history()).isEqualTo(77);
  }

  @Test
  void whileClientsMayRepeatItIsRecoveringAndNoNameGivesAnOldKey() {
    Restores restores = upgrade(RELEASED_AT, Duration.ofHours(23));

    assertThat(restores.holdsCalls()).isFalse();
    assertThat(restores.recovering()).isTrue();
    assertThat(restores.keepsNames(restores.epoch())).isFalse();
    restores.end(0, RELEASED_AT);
    assertThat(restores.keepsNames(restores.epoch())).isTrue();
  }

  @Test
  void afterThatOnlyTheWorkThatItHadMarkedIsInDoubt() {
    Restores restores = upgrade(RELEASED_AT, Duration.ofHours(25));

    assertThat(restores.recovering()).isFalse();
    assertThat(restores.doubtedSince(OldKeys.DOUBTED)).isEqualTo(BACKUP_AT);
    assertThat(restores.keepsNames(OldKeys.DOUBTED)).isFalse();
  }

  @Test
  void aLaterRestoreDoesNotBringBackTheNamesThatABackupLacked() {
    Restores restores = new Restores(rows);
    restores.begin(BACKUP_AT);
    int first = restores.latest();
    var unused = new Names(rows, loop);
    restores.begin(5000);

    assertThat(restores.keepsNames(restores.epoch())).isFalse();
    assertThat(restores.keepsNames(first)).as("work that began after the first recovery").isTrue();
    assertThat(restores.doubtedSince(first)).isEqualTo(5000);
  }
}
