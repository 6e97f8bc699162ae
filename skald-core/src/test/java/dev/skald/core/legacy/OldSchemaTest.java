package dev.skald.core.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.ObjectType;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Schema;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The upgrade check, against what the directories of earlier releases recorded. */
class OldSchemaTest {
  /** As 0.3.0 wrote it for {@link Wallet}, after a build with a third tier was rolled back. */
  private static final Schema FORMAT_3 =
      read(
          """
      {"states": {
        "always shape 0 answer handler wallet.pay": {"migrations": 0, "fields": ["RECORD ", "TEXT /zip"]},
        "always shape 0 wallet": {"migrations": 0, "fields": ["CONSTANT /tier/GOLD", "CONSTANT /tier/TIN", "ENUM /tier", "LIST /homes", "RECORD ", "RECORD /homes/*", "TEXT /homes/*/zip", "WHOLE /cents"]},
        "always shape 1 value the message of handler wallet.pay": {"migrations": 0, "fields": ["RECORD ", "WHOLE /cents"]},
        "answer handler wallet.pay": {"migrations": 0, "fields": []},
        "names OldSchemaTest.Wallet.Pay": {"migrations": 0, "fields": ["handler wallet.pay"]},
        "shape 0 answer handler wallet.pay": {"migrations": 0, "fields": ["RECORD ", "TEXT /zip"]},
        "shape 0 wallet": {"migrations": 0, "fields": ["CONSTANT /tier/GOLD", "CONSTANT /tier/LEAD", "CONSTANT /tier/TIN", "ENUM /tier", "LIST /homes", "RECORD ", "RECORD /homes/*", "TEXT /homes/*/zip", "WHOLE /cents"]},
        "shape 1 value the message of handler wallet.pay": {"migrations": 0, "fields": ["RECORD ", "WHOLE /cents"]},
        "value the message of handler wallet.pay": {"migrations": 1, "fields": []},
        "wallet": {"migrations": 0, "fields": ["cents", "homes", "tier"]}},
       "records": {"OldSchemaTest.Wallet.Pay": 1}}
      """);

  private static final Schema FORMAT_2 =
      read(
          """
          {"states": {"wallet": {"migrations": 0, "fields": ["cents", "homes", "tier"]}},
           "records": {"OldSchemaTest.Wallet.Pay": 1}}
          """);

  enum Tier {
    GOLD,
    TIN
  }

  record Zip(String zip) {}

  record Euros(long euros) {}

  record Wallet(long cents, Set<Zip> homes, Tier tier) {
    record Pay(long cents) implements Command<Wallet, Zip> {
      @Override
      public Reply<Wallet, Zip> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(wallet, new Zip(""));
      }
    }
  }

  record Till() {
    record Pay(long cents) implements Command<Till, Euros> {
      @Override
      public Reply<Till, Euros> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Euros(0));
      }
    }
  }

  private static final Wallet WALLET = new Wallet(0, Set.of(), Tier.TIN);

  private static Schema read(String json) {
    return OldSchema.read(json.getBytes(UTF_8));
  }

  private static Schema of(ObjectType<?> wallet) {
    App app =
        App.named("shop")
            .object(wallet)
            .migration(Wallet.Pay.class, Euros.class, old -> new Wallet.Pay(old.euros()));
    return new Catalog(app).manifest().schema();
  }

  private static Schema of(Record state) {
    return of(ObjectType.of("wallet", state));
  }

  private static String refusal(Schema history, Schema build) {
    return String.join(" ", history.unreadableBy(build));
  }

  @Test
  void theSameApplicationMayFollow() {
    for (Schema history : List.of(FORMAT_2, FORMAT_3, FORMAT_3.union(of(WALLET)))) {
      assertThat(history.unreadableBy(of(WALLET))).isEmpty();
      assertThat(history.commandsUnreadableBy(of(WALLET))).isEmpty();
    }
  }

  @Test
  void aStatesOwnFieldsAndMigrationsAreKnownFromFormat2() {
    record Renamed(long euros, Set<Zip> homes, Tier tier) {}
    ObjectType<Zip> migrated = ObjectType.of("wallet", new Zip(""));
    Schema unmigrated = new Catalog(App.named("shop").object("wallet", WALLET)).manifest().schema();

    for (Schema history : List.of(FORMAT_2, FORMAT_3)) {
      assertThat(refusal(history, of(new Renamed(0, Set.of(), Tier.TIN)))).contains("at /cents");
      assertThat(refusal(history, unmigrated)).contains("lacks migration 1");
      assertThat(refusal(history, of(migrated.withMigration(WALLET, old -> new Zip("")))))
          .isEmpty();
      assertThat(refusal(history, of(migrated.withMigration(new Till(), old -> new Zip("")))))
          .contains("The old type", "/homes");
    }
  }

  @Test
  void nestedFieldsConstantsAndResultsAreKnownFromFormat3() {
    enum Gold {
      GOLD
    }
    record Changed(String cents, List<Euros> homes, Gold tier) {}

    assertThat(refusal(FORMAT_3, of(new Changed("", List.of(), Gold.GOLD))))
        .contains("at /cents, /homes/*/zip, /tier/TIN without");
    assertThat(FORMAT_3.commandsUnreadableBy(of(new Till()))).containsExactly("handler wallet.pay");
  }
}
