package dev.skald.model.legacyjson;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.sun.management.ThreadMXBean;
import dev.skald.api.Added;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

class ValueDigestTest {
  @Test
  void aLongListTakesLittleMemoryWhateverItHolds() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (Object item : List.of(1.5, true, 1.5f, Instant.EPOCH)) {
      List<Object> items = Collections.nCopies(150_000, item);
      ValueDigest.of("", item);
      long before = threads.getCurrentThreadAllocatedBytes();
      ValueDigest.of("", items);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    }
  }

  private static long of(Object value) {
    return ValueDigest.of("pay", value);
  }

  record Pay(long cents) {}

  @Test
  void anAddedFieldCountsUnlessItHasWhatAStoredBodyWouldGet() {
    record Longer(
        long cents,
        String note,
        int[] codes,
        OptionalInt rank,
        @Added("1") int count,
        @Nullable List<String> tags) {}
    int[] none = {};
    OptionalInt unranked = OptionalInt.empty();

    assertThat(of(new Longer(5, "", none, unranked, 1, null))).isEqualTo(of(new Pay(5)));
    assertThat(
            List.of(
                of(new Pay(5)),
                of(new Longer(5, "a", none, unranked, 1, null)),
                of(new Longer(5, "", none, unranked, 0, null)),
                of(new Longer(5, "", none, unranked, 1, List.of()))))
        .doesNotHaveDuplicates();
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Move {}

  record In(long cents) implements Move {}

  record Out(long cents) implements Move {}

  @Test
  void aClassCountsOnlyWhereAnotherCouldStand() {
    record Moves(List<Move> all) {}
    record Renamed(long cents) {}
    record Before(Map<String, Pay> all) {}
    record After(Map<String, Renamed> all) {}

    assertThat(of(new In(5))).isNotEqualTo(of(new Out(5)));
    assertThat(of(new Moves(List.of(new In(5))))).isNotEqualTo(of(new Moves(List.of(new Out(5)))));
    assertThat(of(new Before(Map.of("a", new Pay(5)))))
        .isEqualTo(of(new After(Map.of("a", new Renamed(5)))));
  }

  static final class Money {
    @JsonProperty final long cents = 5;
    private final String currency = "EUR";

    @Override
    public String toString() {
      return cents + currency;
    }
  }

  @Test
  void aPartThatOnlyItsFieldsSerializerCanWriteFailsNoRequest() {
    record Priced(@JsonSerialize(using = ToStringSerializer.class) Money price) {}

    assertThat(of(new Priced(new Money()))).isEqualTo(of(new Priced(new Money())));
  }

  static final class Memo {
    public long cents;
    private transient String text = "";

    public String getText() {
      return text;
    }
  }

  @Test
  void aTransientFieldCountsIfJsonHasIt() {
    Memo other = new Memo();
    other.text = "rent";

    assertThat(of(other)).isNotEqualTo(of(new Memo()));
  }
}
