package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.cluster.Moment;
import dev.skald.node.config.ConfigException;
import dev.skald.node.security.Scope.Verb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No slip in editing a token file gives anybody more than was meant. */
class TokenFileTest {
  private static final String TOKEN = "0123456789abcdef-secret";
  private static final String OTHER = "0123456789abcdef-other";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[a] TOKEN",
        "[] read:* TOKEN",
        "[a b] read:* TOKEN",
        "a read:* TOKEN",
        "TOKEN read:*",
        "[a] TOKEN read:*",
        "[a] read TOKEN",
        "[a] read:wal* TOKEN",
        "[a] read:wallet/deposit TOKEN",
        "[a] call:wallet TOKEN",
        "[a] metrics:* TOKEN",
        "[a] write:* TOKEN",
        "[a] TOKEN TOKEN",
        "[a] admin TOKEN",
        "TOKEN\n[a] metrics TOKEN",
        "[a] metrics\nTOKEN"
      })
  void aWrongLineIsNamedButNeverQuoted(String text) throws IOException {
    Path file = write(text.replace("TOKEN", TOKEN));
    assertThatThrownBy(() -> TokenFile.ofClients(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(", line ")
        .hasMessageNotContaining(TOKEN);
  }

  /** Both clocks show a slow start or a pause, and only the wall clock a sleep. */
  @ParameterizedTest
  @CsvSource({"2001,2001", "0,2001", "2001,-3600000"})
  void noReadingCountsForOverTwoSeconds(long monotonic, long wall) throws IOException {
    AtomicReference<Moment> now = new AtomicReference<>(new Moment(0, 0));
    TokenFile tokens = new TokenFile(write(TOKEN), Caller.CLIENT, now::get);
    write(OTHER);
    tokens.keepFresh();
    assertThat(tokens.callerOf(TOKEN.getBytes(US_ASCII))).isNotNull();

    now.set(new Moment(monotonic, wall));
    tokens.keepFresh();

    assertThat(tokens.callerOf(TOKEN.getBytes(US_ASCII))).isNull();
    assertThat(tokens.callerOf(OTHER.getBytes(US_ASCII))).isNotNull();
  }

  @Test
  void aLineThatIsCutShortNeverGivesMoreRights() throws IOException {
    String line =
        "[the-marketing-department] call:customer/track read:a-type-with-a-long-name " + TOKEN;
    TokenFile tokens = TokenFile.ofClients(write(line));
    Caller meant = tokens.credentials().getFirst().caller();
    for (int length = line.length(); length >= 0; length--) {
      write(line.substring(0, length));
      tokens.reload();
      assertThat(tokens.credentials()).allMatch(credential -> credential.caller().equals(meant));
    }
    assertThat(tokens.credentials()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[a] read:stock TOKEN", "[a] raed:stock TOKEN", "a read:stock TOKEN"})
  void narrowingATokenInAWrongFileRevokesIt(String narrowed) throws IOException {
    for (String before : new String[] {TOKEN, "[a] read:* " + TOKEN}) {
      String untouched = "\n[b] metrics " + OTHER;
      TokenFile tokens = TokenFile.ofClients(write(before + untouched));
      write(narrowed.replace("TOKEN", TOKEN) + untouched + "\nshort");
      tokens.reload();
      tokens.reload();
      assertThat(tokens.callerOf(TOKEN.getBytes(US_ASCII))).isNull();
      assertThat(tokens.callerOf(OTHER.getBytes(US_ASCII)).may(Verb.METRICS)).isTrue();
    }
  }

  @Test
  void aNamedTokenInTheAdminFileHasOnlyItsScopes() throws IOException {
    TokenFile tokens = TokenFile.ofAdmins(write("[a] inspect " + TOKEN + "\n[b] admin " + OTHER));
    assertThat(tokens.callerOf(TOKEN.getBytes(US_ASCII)).may(Verb.ADMIN)).isFalse();
    assertThat(tokens.callerOf(OTHER.getBytes(US_ASCII)).may(Verb.CALL, "t", "h")).isTrue();
    assertThat(tokens.credentials().toString()).isEqualTo("[[a] inspect, [b] admin]");
  }

  private Path write(String text) throws IOException {
    return Files.writeString(dir.resolve("tokens"), text);
  }
}
