package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DirectConstructorsTest {
  record Receipt(String id, long cents, String... notes) {
    Receipt {
      requireNonNull(id, "it has no id");
    }
  }

  @Test
  void anAnswerMayLackAPrimitiveAndHaveOtherFields() {
    Receipt receipt = read("{\"more\":1,\"notes\":[\"a\"],\"id\":\"r\"}");

    assertThat(receipt.id()).isEqualTo("r");
    assertThat(receipt.cents()).isZero();
    assertThat(receipt.notes()).containsExactly("a");
  }

  @Test
  void whatItsConstructorThrowsIsTheReason() {
    assertThatThrownBy(() -> read("{}"))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining("it has no id");
  }

  private static Receipt read(String json) {
    return Json.read(json.getBytes(UTF_8), Receipt.class);
  }
}
