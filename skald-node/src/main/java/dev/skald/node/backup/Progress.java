package dev.skald.node.backup;

import dev.skald.model.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How far a backup or an upload has come. It goes on until it has a result or a failure.
 *
 * @param notes all that it has had to tell the operator so far
 */
public record Progress(List<String> notes, @Nullable JsonNode result, @Nullable String failure) {
  static Progress of(Object result) {
    return new Progress(List.of(), Json.tree(Json.write(result)), null);
  }

  static Progress failed(String why) {
    return new Progress(List.of(), null, why);
  }

  /** Empty while it goes on. Throws if it has failed. */
  public <T> Optional<T> resultAs(Class<T> type) throws IOException {
    if (failure != null) {
      throw new IOException(failure);
    }
    return Optional.ofNullable(result)
        .filter(tree -> !tree.isNull())
        .map(tree -> Json.mapper().treeToValue(tree, type));
  }
}
