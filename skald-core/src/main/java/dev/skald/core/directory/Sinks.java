package dev.skald.core.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.BatchContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import java.util.Map;
import java.util.Set;

/**
 * Stores the history that each sink's offsets belong to, since a sink may have nowhere else to keep
 * it. A task that starts in a later history can then tell that records may have been lost.
 */
public final class Sinks {
  static final Set<String> VERBS = Set.of("note-sink", "forget-sink");

  private static final int MOST_SINKS = 10_000;
  private static final int LONGEST_HISTORY = 4096;

  private static final byte[] UNKNOWN = "an unknown one".getBytes(UTF_8);

  /** Present once a recovery has ended in which notes may have been lost. */
  private static final Key LOSS = Key.of(prefix());

  private Sinks() {}

  /** A sink that has lost its note may stay stopped for any time, so the doubt must last. */
  public static void beforeRecoveryEnds(BatchContext context) {
    if (context.shard.id() == Directory.SHARD && context.restores.recovering()) {
      context.rows.put(LOSS, new Row.Raw(UNKNOWN));
    }
  }

  private static boolean mayHaveLostNotes(BatchContext context) {
    return context.restores.recovering() || context.rows.get(LOSS, Row.Raw::read) != null;
  }

  /** Whether that row of the directory is a sink's note, which outlasts a restore. */
  public static boolean isNote(Key row) {
    return row.from(1).u8() == MetadataStore.SINK;
  }

  /**
   * Gives the history that is then noted for the sink. The first to be noted stays until a reset,
   * which may name the next. After a loss, a sink with no note may have lost it with its records.
   */
  static Response run(BatchContext context, Request.Cluster request) throws Failure {
    Key key = Key.of(prefix().string(request.subject()));
    Row.Raw noted = context.rows.get(key, Row.Raw::read);
    boolean resets = request.verb().equals("forget-sink");
    if (resets && request.body().length == 0) {
      if (noted != null) {
        context.rows.delete(key);
      }
      return Response.ok(Json.write(Map.of()));
    }
    if (noted == null || resets) {
      if (request.body().length == 0 || request.body().length > LONGEST_HISTORY) {
        throw new Failure(ResultCode.INVALID, "give the sink's history, as a batch does");
      }
      if (noted == null && context.rows.keys(prefix(), MOST_SINKS).size() == MOST_SINKS) {
        throw new Failure(
            ResultCode.CONFLICT, "a cluster may have " + MOST_SINKS + " sinks; reset unused ones");
      }
      noted = new Row.Raw(!resets && mayHaveLostNotes(context) ? UNKNOWN : request.body());
      context.rows.put(key, noted);
    }
    return Response.ok(Json.write(Map.of("history", new String(noted.bytes(), UTF_8))));
  }

  private static Output prefix() {
    return Table.DIRECTORY.key().u8(MetadataStore.SINK);
  }
}
