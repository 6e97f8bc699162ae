package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An older build changes a value to which a newer one has added the field {@code x}. */
class UnknownFieldsTest {
  record Line(String sku, int count) {}

  record Cart(List<Line> lines, Map<String, Line> saved, Optional<Line> last) {
    Cart with(Line... others) {
      return new Cart(List.of(others), saved, last);
    }
  }

  private static final Line A = new Line("a", 1);
  private static final Line B = new Line("b", 1);
  private static final String TWO_LINES =
      "{'lines':[{'sku':'a','count':1,'x':1},{'sku':'b','count':1,'x':2}],'saved':{},'last':null}";

  private static String turn(String stored, UnaryOperator<Cart> handler) {
    Codec<Cart> codec = Codec.of(Cart.class);
    List<UnknownFields> unknown = new ArrayList<>();
    Cart cart = codec.fromStore(stored.replace('\'', '"').getBytes(UTF_8), unknown::add);
    byte[] written = unknown.getFirst().carryInto(codec.toStore(handler.apply(cart)));
    return new String(written, UTF_8).replace('"', '\'');
  }

  @Test
  void theyStayUnderTheSameFieldOrKeyWithEveryDigit() {
    String stored =
        "{'lines':[],'saved':{'a/b':{'sku':'a','count':1,'x':[1.10]}},'last':{'sku':'b','count':1,'x':{}},'x':'top'}";
    assertThat(
            turn(
                stored,
                cart ->
                    new Cart(
                        List.of(), Map.of("a/b", new Line("a", 2)), Optional.of(new Line("b", 2)))))
        .isEqualTo(stored.replace("'count':1", "'count':2"));
  }

  @Test
  void theyFollowAnItemThatMovesOrChanges() {
    assertThat(turn(TWO_LINES, cart -> cart.with(new Line("c", 1), B, new Line("a", 9))))
        .contains(
            "[{'sku':'c','count':1},{'sku':'b','count':1,'x':2},{'sku':'a','count':9,'x':1}]");
    assertThat(turn(TWO_LINES, cart -> new Cart(List.of(B), Map.of("k", A), Optional.empty())))
        .contains("[{'sku':'b','count':1,'x':2}]", "{'k':{'sku':'a','count':1,'x':1}}");
  }

  @Test
  void theyGoWithAnItemThatIsRemovedAndNoOtherItemGetsThem() {
    assertThat(turn(TWO_LINES, cart -> cart.with(B, new Line("c", 1))))
        .contains("[{'sku':'b','count':1,'x':2},{'sku':'c','count':1}]");
    assertThat(turn(TWO_LINES, cart -> cart.with(A, B, A)))
        .contains("'x':1},{'sku':'b','count':1,'x':2},{'sku':'a','count':1}]");
  }

  @Test
  void aTurnFailsRatherThanGuessWhetherAnItemWasChangedOrReplaced() {
    assertThatThrownBy(() -> turn(TWO_LINES, cart -> cart.with(new Line("c", 1), B)))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("/lines/0");
  }

  @Test
  void aMigratedRecordIsNotReadByABuildWithoutTheMigration() {
    Codec<Line> newer = Codec.of(Line.class).withMigrations(new Migrations(List.of(json -> json)));
    byte[] stored = newer.toStore(A);
    assertThat(newer.fromStore(stored)).isEqualTo(A);
    assertThat(Migrations.untagged(stored)).isEqualTo(newer.write(A));
    assertThatThrownBy(() -> Codec.of(Line.class).fromStore(stored))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("1 migrations");
  }
}
