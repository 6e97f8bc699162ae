package dev.skald.node.api;

import dev.skald.core.index.Lookup;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** The route that looks objects and sagas up by value. */
record IndexRoutes(Core core, Supplier<Catalog> catalog) {
  Action lookUp(Incoming in) throws Rejection {
    List<String> values = in.parameters("value");
    List<String> allowed =
        new ArrayList<>(Collections.nCopies(Math.max(1, values.size()), "value"));
    allowed.addAll(List.of("state", "cursor", "limit"));
    in.allowOnly(allowed.toArray(String[]::new));
    Lookup.Question question =
        new Lookup.Question(
            in.segment(2),
            in.segment(3),
            values,
            in.flag("state"),
            in.parameter("cursor"),
            in.pageSize());
    return (body, done) ->
        Lookup.run(catalog.get(), question, core::submit, page -> done.accept(Answer.of(page)));
  }
}
