package dev.skald.verify.bench;

import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/**
 * Times every undo of an item from journals: from a saga's decision to the item's turn that gives
 * the unit back, after which it can be sold. The two times come from nodes that share this
 * machine's clock.
 */
final class UndoDelays {
  private static final int PAGE = 1000;

  private record Undo(String saga, long time) {}

  private UndoDelays() {}

  static Histogram inMillis(Reader admin, String item) {
    List<Undo> undos = undos(admin, item);
    List<Answer> journals =
        admin.get(undos.stream().map(undo -> "/v1/sagas/" + undo.saga + "/journal").toList());
    Histogram delays = new Histogram(3);
    for (int i = 0; i < undos.size(); i++) {
      JsonNode decision = entries(page(journals.get(i)), "compensating").findAny().orElseThrow();
      delays.recordValue(Math.max(0, undos.get(i).time - decision.path("time").asLong()));
    }
    return delays;
  }

  private static List<Undo> undos(Reader admin, String item) {
    List<Undo> undos = new ArrayList<>();
    String cursor = "";
    do {
      String path = Insight.journalPath("stock", item, PAGE);
      JsonNode page =
          page(admin.send(0, Call.get(cursor.isEmpty() ? path : path + "&cursor=" + cursor)));
      entries(page, "undone")
          .map(entry -> new Undo(entry.path("sender").asString(), entry.path("time").asLong()))
          .forEach(undos::add);
      cursor = page.path("next").isNull() ? "" : page.path("next").asString("");
    } while (!cursor.isEmpty());
    return undos;
  }

  private static JsonNode page(Answer answer) {
    if (answer.status() != 200) {
      throw new IllegalStateException("A journal could not be read: " + answer);
    }
    return answer.json();
  }

  private static Stream<JsonNode> entries(JsonNode page, String outcome) {
    return page.path("entries")
        .valueStream()
        .filter(entry -> entry.path("outcome").asString("").equals(outcome));
  }
}
