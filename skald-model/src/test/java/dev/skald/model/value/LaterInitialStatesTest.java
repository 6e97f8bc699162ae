package dev.skald.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Added;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A stored state reads as it did under the first build with its fields, whatever settings do. */
class LaterInitialStatesTest {
  record Key(int x, int y) {}

  sealed interface OldKind {
    record Gold(Optional<Old> inner) implements OldKind {}

    record Basic() implements OldKind {}
  }

  record Old(long cents, Optional<Old> next, Map<String, Old> byDay, OldKind kind) {}

  sealed interface Kind {
    record Gold(Optional<New> inner, Optional<Long> rate) implements Kind {}

    record Basic(List<String> notes) implements Kind {}
  }

  record New(
      long cents,
      Optional<New> next,
      Map<String, New> byDay,
      Kind kind,
      Optional<Long> cap,
      @Nullable String note,
      List<Long> steps,
      Map<String, Long> named,
      Map<Key, Long> paired) {}

  private Map<String, String> history = Map.of();

  private static ValueCodec codecOf(Object initial) {
    return new ValueCodec(
        ValueTypes.PLAIN, Json.type(initial.getClass()), ValueCodec.Role.STATE, initial, List.of());
  }

  /** Lets a build with that initial state lead, and read. */
  private List<Object> readUnder(Object initial, List<byte[]> states) {
    ValueCodec codec = codecOf(initial);
    FirstValues first = new FirstValues(codec, history);
    history = first.all();
    return states.stream().map(state -> codec.readState(state, 0, null, first)).toList();
  }

  private static <T> Optional<T> maybe(Random random, int depth, Supplier<T> value) {
    return depth > 0 && random.nextBoolean() ? Optional.of(value.get()) : Optional.empty();
  }

  private static <T> Map<String, T> days(Random random, int depth, Supplier<T> value) {
    Map<String, T> days = new HashMap<>();
    maybe(random, depth, value).ifPresent(made -> days.put("day" + random.nextInt(2), made));
    return days;
  }

  private static Old anyOld(Random random, int depth) {
    Supplier<Old> inner = () -> anyOld(random, depth - 1);
    return new Old(
        random.nextInt(9),
        maybe(random, depth, inner),
        days(random, depth, inner),
        random.nextBoolean() ? new OldKind.Basic() : new OldKind.Gold(maybe(random, depth, inner)));
  }

  private static New anyNew(Random random, int depth) {
    Supplier<New> inner = () -> anyNew(random, depth - 1);
    long setting = random.nextInt(1000);
    return new New(
        setting,
        maybe(random, depth, inner),
        days(random, depth, inner),
        random.nextBoolean()
            ? new Kind.Basic(List.of("n" + setting))
            : new Kind.Gold(maybe(random, depth, inner), Optional.of(setting)),
        Optional.of(setting),
        "n" + setting,
        List.of(setting),
        Map.of("a", setting),
        Map.of(new Key(1, 2), setting));
  }

  @Test
  void inOptionalsMapsChoicesAndRecursiveRecords() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Old oldInitial = anyOld(random, 3);
      ValueCodec old = codecOf(oldInitial);
      List<byte[]> states = new ArrayList<>();
      for (int i = 0; i < 10; i++) {
        states.add(old.write(anyOld(random, 3)));
      }
      history = Map.of();
      readUnder(oldInitial, states);
      List<Object> first = readUnder(anyNew(random, 3), states);

      for (int restart = 0; restart < 4; restart++) {
        assertThat(readUnder(anyNew(random, 3), states)).as("seed %d", seed).isEqualTo(first);
      }
    }
  }

  record Count(long sales) {}

  record Days(Map<String, Count> days) {}

  @Test
  void keysThatComeOfTheClockAddNothingToTheHistory() {
    readUnder(new Days(Map.of("day0", new Count(0))), List.of());
    Map<String, String> first = history;
    for (int day = 1; day < 5; day++) {
      readUnder(new Days(Map.of("day" + day, new Count(0))), List.of());
    }

    assertThat(history).isEqualTo(first);
  }

  record Target(long sales, long target) {}

  record Targets(Map<String, Target> days) {}

  record Stated(long sales, @Added("9") long target) {}

  record StatedTargets(Map<String, Stated> days) {}

  @Test
  void norDoTheyLendAValueToAFieldThatHasNone() {
    Days days = new Days(Map.of("day1", new Count(3)));
    List<byte[]> state = List.of(codecOf(days).write(days));
    readUnder(new Targets(Map.of("day0", new Target(0, 100))), List.of());

    assertThatThrownBy(() -> readUnder(new Targets(Map.of("day1", new Target(0, 100))), state))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContainingAll("target", "@Added");
    assertThat(readUnder(new StatedTargets(Map.of("day1", new Stated(0, 100))), state))
        .containsExactly(new StatedTargets(Map.of("day1", new Stated(3, 9))));
  }
}
