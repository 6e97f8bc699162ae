package dev.skald.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.backup.BackupStore.Sealed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsKeyTest {
  private static final Map<String, String> APP =
      Map.of(
          "provider", "https://payments.example:8443",
          "secret", "made-up-sécret",
          "hook", "https://hooks.example/made-up-path",
          "mail", "https://ann:made-up-password@mail.example");

  @TempDir Path temp;
  private final List<String> warnings = new ArrayList<>();

  private SettingsKey key(String name) {
    return new SettingsKey(temp.resolve(name).resolve("settings.key"));
  }

  private Origin backUp(SettingsKey key) throws IOException {
    Origin origin = new Origin("c", 1, 1, Map.of(), APP, null, List.of(), Map.of());
    try (BackupFolder folder = BackupFolder.forWriting(temp.resolve("folder"))) {
      Origin sealed = key.seal(origin, said -> {}, warnings::add);
      String name = folder.write(Instant.EPOCH, new Contents(5, sealed, List.of()));
      assertThat(temp.resolve("folder/backups/" + name + ".json"))
          .content()
          .doesNotContain("made-up");
      return folder.read(name).origin();
    }
  }

  @Test
  void oneKeyOpensEveryBackupThatWasTakenWithIt() throws IOException {
    Origin first = backUp(key("home"));
    Origin second = backUp(key("home"));

    assertThat(key("home").open(first, Set.of()).app()).isEqualTo(APP);
    assertThat(key("home").open(second, Set.of()).app()).isEqualTo(APP);
    assertThat(warnings).isEmpty();
  }

  @Test
  void aListOfFormat4GivesTheSealedSettingsThatItHidFromItsRelease() throws IOException {
    String writtenBy050 =
        """
        {"format": 4, "checksum": "b3779634ce22f4be",
         "contents": {"format": 4, "origin": {"cluster": "c", "nodes": 1, "shards": 1, "settings": {"rebuildAfter": "this backup's settings [secret] are encrypted: give each with --app, and add --set rebuildAfter=300s"}, "app": {}, "mainClass": null, "classpath": [], "code": {}}, "shards": []},
         "full": {"origin": {"cluster": "c", "nodes": 1, "shards": 1, "settings": {}, "app": {}, "mainClass": null, "classpath": [], "code": {}, "sealed": {"names": ["secret"], "values": "opaque"}}, "checksum": "12ea9e836b33baee"}}
        """;
    try (BackupFolder folder = BackupFolder.forWriting(temp)) {
      Files.writeString(temp.resolve("backups/19700101T000000.000Z.json"), writtenBy050);

      Origin origin = folder.read("19700101T000000.000Z").origin();

      assertThat(origin.sealed()).isEqualTo(new Sealed(List.of("secret"), "opaque"));
      assertThat(origin.settings()).isEmpty();
    }
  }

  @Test
  void theSecretsForTracesAreSealedAndNoRestoreNeedsThem() {
    Map<String, String> settings =
        Map.of(
            "loops",
            "2",
            "traces",
            "https://a:made-up@c.example",
            "tracesHeaders",
            "api-key=made-up");
    Origin origin = new Origin("c", 1, 1, settings, Map.of(), null, List.of(), Map.of());

    Origin sealed = key("home").seal(origin, said -> {}, warnings::add);

    assertThat(Json.mapper().writeValueAsString(sealed)).doesNotContain("made-up");
    assertThat(key("home").open(sealed, Set.of())).isEqualTo(origin);
    assertThat(key("none").open(sealed, Set.of()).settings()).containsOnlyKeys("loops");
  }

  @Test
  void withoutTheKeyARestoreMustBeGivenEachSetting() throws IOException {
    Origin origin = backUp(key("home"));
    backUp(key("other"));

    assertThatThrownBy(() -> key("none").open(origin, Set.of("hook")))
        .hasMessageContainingAll("[mail, secret]", "does not exist");
    assertThatThrownBy(() -> key("other").open(origin, Set.of()))
        .hasMessageContaining("another key");
    assertThat(key("other").open(origin, Set.of("hook", "mail", "secret")).app())
        .containsOnlyKeys("provider");
  }

  @Test
  void aKeyThatCanNotBeMadeCostsOnlyTheSettings() throws IOException {
    Files.createFile(temp.resolve("home"));

    Origin origin = backUp(key("home"));

    assertThat(warnings).singleElement().asString().contains("[hook, mail, secret]");
    assertThatThrownBy(() -> key("home").open(origin, Set.of())).hasMessageContaining("--app");
  }
}
