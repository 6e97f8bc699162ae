package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

class JsonCursorTest {
  private static final String[] SOUND = {
    "{\"a\":[1,-2.50e+3,0,true,false,null,{}],\"\\u00e9\\n\":\"caf\u00e9 \uD83D\uDE00 \\\"\\/\"}",
    " [ [ ] , { \"\" : -0 } ,\r\n\t1E9 ] ",
    "\"\\ud800\\b\\f\\r\\t\\\\ \uFFFD \u20ac\u007f\"",
    "\uFEFF\"plain\"",
    "-9223372036854775808",
    "9223372036854775807",
    "[{\"\\ud83d\\ude00\":0}]",
    "100"
  };

  /** Each char stands for a byte. */
  private static final String ODD =
      "{}[]:,\"\\/ \n\f0189-+.eEutn\u0000\u001f\u0080\u00c0\u00c3\u00ed\u00a0\u00ff";

  @Test
  void takesExactlyWhatJacksonTakes() {
    AtomicInteger taken = new AtomicInteger();
    Cases.check(
        Integer.getInteger("cases", 30_000),
        cases -> {
          byte[] json = damaged(cases);
          JsonNode tree = treeOf(json);

          assertThat(isJson(json)).as(new String(json, UTF_8)).isEqualTo(tree != null);
          if (tree != null && tree.isString()) {
            assertThat(new JsonCursor(json).string("plain")).isEqualTo(tree.asString());
          } else if (tree != null) {
            boolean isLong = tree.isIntegralNumber() && tree.canConvertToLong();
            assertThat(wholeOf(json)).isEqualTo(isLong ? Long.valueOf(tree.longValue()) : null);
          }
          taken.addAndGet(tree == null ? 0 : 1);
        });
    assertThat(taken).hasValueGreaterThan(5000);
  }

  @Test
  void refusesNestingThatJacksonRefuses() {
    for (int depth : new int[] {500, 501, 1_000_000}) {
      byte[] json = ("[".repeat(depth) + "]".repeat(depth)).getBytes(UTF_8);

      assertThat(isJson(json)).isEqualTo(depth == 500).isEqualTo(treeOf(json) != null);
    }
  }

  private static byte[] damaged(Cases cases) {
    StringBuilder bytes =
        new StringBuilder(new String(cases.oneOf(SOUND).getBytes(UTF_8), ISO_8859_1));
    for (int edits = cases.below(3); edits > 0; edits--) {
      int at = cases.below(bytes.length());
      String odd = String.valueOf(ODD.charAt(cases.below(ODD.length())));
      switch (cases.below(4)) {
        case 0 -> bytes.insert(at, odd);
        case 1 -> bytes.replace(at, at + 1, odd);
        case 2 -> bytes.replace(at, at + 1, at == 0 ? " " : "");
        default -> bytes.setLength(at + 1);
      }
    }
    return bytes.toString().getBytes(ISO_8859_1);
  }

  private static @Nullable JsonNode treeOf(byte[] json) {
    try {
      JsonNode tree = Json.mapper().readTree(Json.text(json));
      return tree.isMissingNode() ? null : tree;
    } catch (JacksonException | BadJsonException wrong) {
      return null;
    }
  }

  private static boolean isJson(byte[] json) {
    try {
      JsonCursor cursor = new JsonCursor(json);
      cursor.skipValue();
      return cursor.atEnd();
    } catch (JsonCursor.Unexpected wrong) {
      return false;
    }
  }

  private static @Nullable Long wholeOf(byte[] json) {
    try {
      return new JsonCursor(json).whole();
    } catch (JsonCursor.Unexpected other) {
      return null;
    }
  }
}
