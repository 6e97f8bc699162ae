package dev.skald.core.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutgoingHeadersTest {
  @Test
  void aNameIsAnHttpToken() {
    for (char c = 0; c < 0x200; c++) {
      String name = "a" + c;
      assertThat(allows(name, "v")).as(name).isEqualTo(name.matches("[-!#$%&'*+.^_`|~0-9A-Za-z]+"));
    }
    assertThat(allows("", "v")).isFalse();
    assertThat(allows("Content-Length", "1")).isFalse();
  }

  @Test
  void aValueHasNoControlCharacterButTabsAndBeginsWithNoSpace() {
    for (char c = 0; c < 0x200; c++) {
      boolean control = String.valueOf(c).matches("\\p{Cntrl}");
      assertThat(allows("a", "v" + c)).as("%d", (int) c).isEqualTo(!control || c == '\t');
      assertThat(allows("a", c + "v")).as("%d", (int) c).isEqualTo(!control && c != ' ');
    }
    assertThat(allows("a", "")).isTrue();
  }

  private static boolean allows(String name, String value) {
    try {
      OutgoingHeaders.check(name, value);
      return true;
    } catch (IllegalArgumentException refused) {
      return false;
    }
  }
}
