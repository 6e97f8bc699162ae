package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A thread's one parser and one generator must carry nothing from a value to the next. */
class ReuseTest {
  record Note(String text, List<Integer> numbers) {}

  /** Uses JSON itself while it is being read and written. */
  record Nested(String json) {
    Nested {
      json = text(NOTES.toStore(NOTES.fromStore(json.getBytes(UTF_8))));
    }

    @Override
    public String json() {
      return text(NOTES.toStore(NOTES.fromStore(json.getBytes(UTF_8))));
    }
  }

  record Faulty(List<Integer> before, String broken) {
    @Override
    public String broken() {
      throw new IllegalStateException("no");
    }
  }

  private static final Codec<Note> NOTES = Codec.of(Note.class);
  private static final Codec<Long> NUMBERS = Codec.of(Long.class);
  private static final Note NOTE = new Note("a", List.of(1, 2));
  private static final String JSON = "{\"text\":\"a\",\"numbers\":[1,2]}";

  private static String text(byte[] json) {
    return new String(json, UTF_8);
  }

  @Test
  void badJsonLeavesNothingForTheNextValue() {
    for (String bad : List.of(JSON + JSON, JSON + " 7", "{\"text\":\"a", "{\"numbers\":[1", "]")) {
      assertThatThrownBy(() -> NOTES.fromStoreExactly(bad.getBytes(UTF_8)))
          .isInstanceOf(BadJsonException.class);
      assertThat(NUMBERS.fromStore("12".getBytes(UTF_8))).isEqualTo(12);
      assertThat(NUMBERS.fromStore("3".getBytes(UTF_8))).isEqualTo(3);
      assertThat(NOTES.fromStore(JSON.getBytes(UTF_8))).isEqualTo(NOTE);
    }
  }

  @Test
  void aFailedWriteLeavesNothingForTheNextValue() {
    assertThatThrownBy(() -> Json.write(new Faulty(List.of(1), "")))
        .isInstanceOf(BadJsonException.class);
    assertThat(text(NOTES.toStore(NOTE))).isEqualTo(JSON);
  }

  @Test
  void valuesOfEveryLengthAroundTheBuffersComeBack() {
    for (int length = 0; length < 300_000; length += length > 7900 && length < 8100 ? 1 : 79) {
      Note note = new Note("x".repeat(length), List.of(length));
      assertThat(NOTES.fromStore(NOTES.toStore(note))).isEqualTo(note);
      length += length > 20_000 ? 50_000 : 0;
    }
  }

  @Test
  void aValueMayUseJsonWhileItIsReadOrWritten() {
    Codec<Nested> codec = Codec.of(Nested.class);
    assertThat(codec.fromStore(codec.toStore(new Nested(JSON))).json()).isEqualTo(JSON);
  }
}
