package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Keyed;
import dev.skald.api.ObjectType;
import dev.skald.model.json.Codec;
import dev.skald.model.value.UnreadableException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A migrated state's record is never read in its old meaning, wherever else it is stored. */
class MigratedStatesTest {
  record Euros(long balance) {}

  record Wallet(long balance) {}

  record Family(List<Wallet> wallets) {}

  private static final App APP =
      App.named("bank")
          .object(
              ObjectType.of("wallet", new Wallet(0))
                  .withMigration(new Euros(0), old -> new Wallet(100 * old.balance)));

  @Test
  void asAWholeValueItIsMigratedOnce() {
    Catalog catalog = new Catalog(APP);
    Codec<Object> codec = catalog.codecOf(new Keyed<>("closed", Wallet.class));

    assertThat(
            List.of(
                codec.fromStore(Codec.of(Euros.class).toStore(new Euros(50))),
                codec.fromStore(codec.toStore(new Wallet(5000))),
                codec.fromStore(catalog.storeUndeclared(new Wallet(5000)))))
        .containsOnly(new Wallet(5000));
    assertThatThrownBy(() -> codec.fromStore("{\"balance\":50} ".getBytes(UTF_8)))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("without its version");
  }

  @Test
  void insideAnotherRecordItIsRefusedAtStartUp() {
    assertThatThrownBy(() -> new Catalog(APP.object("family", new Family(List.of()))))
        .hasMessageContainingAll("Wallet has a migration", "Family");
  }
}
