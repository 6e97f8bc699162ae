package dev.skald.node.http;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * An action whose answer may be written in parts, as they come.
 *
 * @param refusal gives the server's own refusal in the form that this action's client expects
 */
public record Streaming(Source source, UnaryOperator<Answer> refusal) implements Router.Action {
  /** Makes the parts. It ends by calling {@link Sink#accept} once, on the same loop. */
  public interface Source {
    void start(Sink sink);
  }

  /** Takes any number of parts, and then a last one. Only the first's status and headers count. */
  public interface Sink extends Consumer<Answer> {
    /** Runs {@code next} once that is written, or can't be. The request is then hurried. */
    void write(Answer part, Runnable next);
  }

  @Override
  public void run(byte[] body, Consumer<Answer> done) {
    throw new UnsupportedOperationException("The server starts its source");
  }
}
