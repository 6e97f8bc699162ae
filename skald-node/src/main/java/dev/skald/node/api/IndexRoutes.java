package dev.skald.node.api;

import dev.skald.api.Index;
import dev.skald.core.index.Lookup;
import dev.skald.core.index.Totals;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** The routes that look objects and sagas up by value, and count them. */
record IndexRoutes(Core core, Supplier<Catalog> catalog) {
  Action lookUp(Incoming in) throws Rejection {
    List<String> values = valuesOf(in, "state", "cursor", "limit", "from", "to", "reverse");
    Lookup.Question question =
        new Lookup.Question(
            in.segment(2),
            in.segment(3),
            values,
            in.flag("state"),
            in.parameter("cursor"),
            in.pageSize(),
            new Index.Range(in.parameter("from"), in.parameter("to"), in.flag("reverse")));
    return (body, done) ->
        Lookup.run(catalog.get(), question, core::submit, page -> done.accept(Answer.of(page)));
  }

  Action totals(Incoming in) throws Rejection {
    List<String> values = valuesOf(in);
    String type = in.segment(2);
    String index = in.segment(3);
    return (body, done) ->
        Totals.run(
            catalog.get(), type, index, values, core::submit, sums -> done.accept(Answer.of(sums)));
  }

  /** Refuses any other parameters but {@code others}. */
  private static List<String> valuesOf(Incoming in, String... others) throws Rejection {
    List<String> values = in.parameters("value");
    List<String> allowed =
        new ArrayList<>(Collections.nCopies(Math.max(1, values.size()), "value"));
    allowed.addAll(List.of(others));
    in.allowOnly(allowed.toArray(String[]::new));
    return values;
  }
}
