package dev.skald.verify.bench;

import static java.util.Objects.requireNonNull;

import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Reader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/**
 * Times undos from journals: from a saga's decision to the item's turn that gives the unit back,
 * after which it can be sold. The two times come from nodes that share this machine's clock.
 */
final class UndoWatch {
  private static final int PAGE = 200;
  private static final String SAGA = "checkout/";

  private final Reader admin;
  private final String item;
  private final Map<String, Long> undoneAt = new LinkedHashMap<>();

  UndoWatch(Reader admin, String item) {
    this.admin = admin;
    this.item = item;
  }

  /** Notes the undos among the item's newest entries. */
  void sample() {
    Call page = Call.get(Insight.journalPath("stock", item, PAGE)).timeout(2000);
    for (JsonNode entry : admin.send(0, page).json().path("entries")) {
      if (outcome(entry).equals("undone")) {
        String saga = entry.path("sender").asString().substring(SAGA.length());
        undoneAt.put(saga, entry.path("time").asLong());
      }
    }
  }

  /** Looks up when each of those sagas decided. */
  Histogram delaysMillis() {
    List<String> sagas = List.copyOf(undoneAt.keySet());
    List<Answer> journals =
        admin.get(sagas.stream().map(id -> "/v1/sagas/" + SAGA + id + "/journal").toList());
    Histogram delays = new Histogram(3);
    for (int i = 0; i < sagas.size(); i++) {
      for (JsonNode entry : journals.get(i).json().path("entries")) {
        if (outcome(entry).equals("compensating")) {
          long undone = requireNonNull(undoneAt.get(sagas.get(i)));
          delays.recordValue(Math.max(0, undone - entry.path("time").asLong()));
        }
      }
    }
    return delays;
  }

  private static String outcome(JsonNode entry) {
    return entry.path("outcome").asString("");
  }
}
