package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Added;
import dev.skald.core.json.Json;
import org.junit.jupiter.api.Test;

/** A client reads what a build with other fields has written. */
class OtherBuildsTest {
  record Receipt(long cents, @Added("\"EUR\"") String currency) {}

  private static Receipt read(String result) {
    String status = "{'status':'completed','result':" + result + "}";
    return SagaStatus.read(Json.tree(status.replace('\'', '"').getBytes(UTF_8)), false)
        .result(Receipt.class);
  }

  @Test
  void aRenamedFieldIsNotReadAsZero() {
    assertThatThrownBy(() -> read("{'euros':5,'currency':'EUR'}"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("cents");
  }

  @Test
  void anAddedFieldIsPassedOverOrGivenItsValue() {
    assertThat(read("{'cents':5,'currency':'USD','note':[1]}")).isEqualTo(new Receipt(5, "USD"));
    assertThat(read("{'cents':5}")).isEqualTo(new Receipt(5, "EUR"));
  }
}
