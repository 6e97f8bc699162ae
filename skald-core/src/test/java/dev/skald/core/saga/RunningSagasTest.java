package dev.skald.core.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.testsupport.Cases;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RunningSagasTest {
  private final Rows rows = new Rows(new CommittedState(new Empty()));
  private final Set<Address> running = new HashSet<>();
  private final Random random = new Random(Cases.firstSeed());

  @Test
  void sagasThatStartAndEndDuringANewLeadersWalkAreCountedOnce() {
    startOrEndSome(new RunningSagas(rows, new ResidentSagas()), 5000);

    RunningSagas counts = new RunningSagas(rows, new ResidentSagas());
    int pages = 0;
    for (; counts.isCounting(); pages++) {
      assertThat(counts.byType()).isEmpty();
      startOrEndSome(counts, 300);
      counts.countPage();
    }
    startOrEndSome(counts, 300);

    Map<String, Long> expected =
        running.stream().collect(Collectors.groupingBy(Address::type, Collectors.counting()));
    assertThat(counts.byType()).isEqualTo(expected);
    assertThat(pages).isGreaterThan(2);
  }

  private void startOrEndSome(RunningSagas counts, int howMany) {
    for (int i = 0; i < howMany; i++) {
      Address saga = new Address("type" + random.nextInt(2), "s" + random.nextInt(4000));
      Key input = Key.of(Table.SAGA_INPUT.key(saga));
      if (running.add(saga)) {
        rows.insert(input, Row.Raw.EMPTY);
        counts.changed(saga, input, 1);
      } else {
        running.remove(saga);
        rows.delete(input);
        counts.changed(saga, input, -1);
      }
    }
  }

  private static final class Empty extends PartialStore {
    @Override
    public Position position() {
      return Position.NONE;
    }

    @Override
    public byte[] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] from, byte[] to, RowVisitor visitor) {}
  }
}
