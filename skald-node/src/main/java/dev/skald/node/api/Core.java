package dev.skald.node.api;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import java.util.List;
import java.util.function.Consumer;

/** One loop's way into the core, as {@code Worker.submit} describes it. */
public interface Core {
  void submit(List<Request> requests, Consumer<List<Response>> done);
}
