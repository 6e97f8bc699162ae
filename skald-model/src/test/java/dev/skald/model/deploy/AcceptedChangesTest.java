package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.deploy.Schema.Use;
import dev.skald.model.json.Codec;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.UnstorableException;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.testsupport.Cases;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JavaType;

/**
 * Holds the upgrade's check to the reader: for any two types that it accepts, the second reads each
 * value of the first with its meaning, and can store it again. Search further with {@code -Dseed}
 * and {@code -Dshapes.pairs}.
 */
class AcceptedChangesTest {
  private static final int PAIRS = Integer.getInteger("shapes.pairs", 6000);
  private static final int VALUES = 20;

  @ParameterizedTest
  @EnumSource(names = {"STATE", "ENTRY", "MESSAGE"})
  void everyStoredValueKeepsItsMeaning(Use use) throws ReflectiveOperationException {
    Random random = new Random(Cases.firstSeed() * 3 + use.name().length());
    RandomShapes shapes = new RandomShapes(random);
    List<String> broken = new ArrayList<>();
    int accepted = 0;
    for (int pair = 0; pair < PAIRS; pair++) {
      JavaType type = shapes.next(random.nextInt(3));
      JavaType changed = shapes.changed(type);
      ValueCodec before = codec(type, use);
      ValueCodec after = codec(changed, use);
      if (before != null
          && after != null
          && schema(before, use).unreadableBy(schema(after, use)).isEmpty()) {
        accepted++;
        String fault = firstFault(before, after, new RandomValues(random));
        if (fault != null) {
          broken.add(type.toCanonical() + " to " + changed.toCanonical() + ": " + fault);
        }
      }
    }
    assertThat(broken.stream().distinct().sorted(Comparator.comparingInt(String::length)).limit(50))
        .isEmpty();
    assertThat(accepted).isGreaterThan(PAIRS / 10);
  }

  private static @Nullable String firstFault(
      ValueCodec before, ValueCodec after, RandomValues values)
      throws ReflectiveOperationException {
    for (int i = 0; i < VALUES; i++) {
      byte[] stored;
      try {
        stored = before.write(values.present(before.model()));
      } catch (UnstorableException | ClassCastException | NullPointerException notAValue) {
        continue; // Its container refuses such a member, or storage does.
      }
      String json = new String(Stored.json(stored), StandardCharsets.UTF_8);
      try {
        UnknownFields unknown = new UnknownFields();
        Object read = after.read(stored, 0, stored.length, unknown);
        if (unknown.anyLost()
            || !Meanings.same(before.model(), before.read(stored), after.model(), read)) {
          return json + " reads as " + read;
        }
        after.write(read);
      } catch (UnreadableException | UnstorableException thrown) {
        return json + " gives " + thrown.getMessage();
      }
    }
    return null;
  }

  /** Null if no application could store that type. */
  private static @Nullable ValueCodec codec(JavaType field, Use use) {
    JavaType whole = RandomShapes.of(RandomShapes.One.class, field);
    try {
      return new ValueCodec(
          RandomShapes.CONVERSIONS, whole, Role.valueOf(use.name()), null, List.of());
    } catch (IllegalArgumentException refused) {
      return null;
    }
  }

  private static Schema schema(ValueCodec codec, Use use) {
    Schema schema = Schema.empty();
    schema.add(Schema.stateOf("thing"), use, Codec.of(codec));
    return schema;
  }
}
