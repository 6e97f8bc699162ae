package dev.skald.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetriesTest {
  @ParameterizedTest
  @ValueSource(ints = {600, 3})
  void messagesWithTheRandomIdsOfEarlierReleasesGoInOrderOfTime(int refusedByOneLeader) {
    LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst());
    Context context = shard.newContext();
    Address owner = new Address("box", "a");
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 603; i++) {
      String id =
          i / refusedByOneLeader % 2 == 0
              ? HexFormat.of().toHexDigits(shard.random().nextLong())
              : "r%016x".formatted(i);
      shard.beginRound(context, 1);
      context.stalledWork.report(owner, StalledWork.Kind.REFUSED, id, "no", 1, Bytes.EMPTY);
      ids.add(id);
    }

    List<String> retried = new ArrayList<>();
    List<Response> answers = new ArrayList<>();
    Retries retries = new Retries(context);
    retries.begin(
        owner,
        item -> {
          retried.add(item.name());
          return null;
        },
        answers::add);
    context.slice.begin(WorkClass.CONTROL, shard.nanos(), Long.MAX_VALUE);
    retries.run();

    assertThat(answers).hasSize(1);
    assertThat(retried).isEqualTo(ids);
  }
}
