package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A state that an early release stored, with no header, takes a shard's first values too. */
class OldFirstValuesTest {
  record Wallet(long cents, long bonus) {}

  record Sum(long total) {}

  private static final byte[] OLD = "{\"cents\":5}".getBytes(UTF_8);

  private final Map<String, String> first =
      new FirstValues(codecOf(new Wallet(0, 100)), Map.of()).all();

  private static ValueCodec codecOf(Object initial, ValueCodec.Migration... migrations) {
    return new ValueCodec(
        ValueTypes.PLAIN,
        Json.type(initial.getClass()),
        ValueCodec.Role.STATE,
        initial,
        List.of(migrations));
  }

  private Object readBy(ValueCodec codec) {
    return codec.readState(OLD, 0, null, new FirstValues(codec, first));
  }

  @Test
  void whateverTheInitialStateHasBecome() {
    assertThat(readBy(codecOf(new Wallet(1, 7)))).isEqualTo(new Wallet(5, 100));
  }

  @Test
  void andBeforeAMigration() {
    ValueCodec.Migration sum =
        new ValueCodec.Migration(
            codecOf(new Wallet(0, 7)),
            old -> new Sum(((Wallet) old).cents + ((Wallet) old).bonus),
            false);

    assertThat(readBy(codecOf(new Sum(0), sum))).isEqualTo(new Sum(105));
  }

  @Test
  void andBetweenTwo() {
    ValueCodec.Migration split =
        new ValueCodec.Migration(
            codecOf(new Sum(0)), old -> new Wallet(((Sum) old).total, 0), false);
    ValueCodec.Migration sum =
        new ValueCodec.Migration(
            codecOf(new Wallet(0, 7)), old -> new Sum(((Wallet) old).bonus), false);
    Map<String, String> second =
        new FirstValues(codecOf(new Wallet(0, 100), split), Map.of()).all();
    ValueCodec last = codecOf(new Sum(0), split, sum);

    assertThat(last.readState(OLD, 1, null, new FirstValues(last, second))).isEqualTo(new Sum(100));
  }
}
