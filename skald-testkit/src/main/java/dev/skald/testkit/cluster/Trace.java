package dev.skald.testkit.cluster;

import dev.skald.core.request.Request;
import dev.skald.model.wire.Bytes;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A hash of all that happens in a run, and on request a readable account of it. */
public final class Trace {
  private final Timeline time;
  private final @Nullable Consumer<String> reader;
  private long hash;

  Trace(Timeline time, @Nullable Consumer<String> reader) {
    this.time = time;
    this.reader = reader;
  }

  /** Equal for two runs only if they sent the same bytes at the same moments. */
  public long hash() {
    return hash;
  }

  /** Adds a line to the account. It is not even formatted if nobody reads it. */
  public void note(Supplier<String> line) {
    if (reader != null) {
      reader.accept(String.format(Locale.ROOT, "%10.6f %s", time.micros() / 1e6, line.get()));
    }
  }

  void mix(long tag, byte[] bytes) {
    hash = Bytes.mix(hash ^ time.micros()) + 31 * tag + Arrays.hashCode(bytes);
  }

  /** Names a request for a person, without its body. */
  public static String describe(Request request) {
    String detail =
        switch (request) {
          case Request.Invoke call -> call.handler() + " " + call.idempotencyKey();
          case Request.Signal signal -> signal.name();
          case Request.Cluster command -> command.verb() + " " + command.subject();
          default -> "";
        };
    Object subject = request instanceof Request.Addressed to ? to.address() : request.hash();
    return (request.getClass().getSimpleName() + " " + subject + " " + detail).strip();
  }
}
