package dev.skald.cli.remote;

import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import dev.skald.model.json.BadJsonException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What the operator's commands share: finding the cluster, reporting failures, and exit codes. */
public abstract class RemoteCommand implements Callable<Integer> {
  protected static final int OK = 0;
  protected static final int FAILED = 1;
  static final int BAD_USAGE = 2;
  protected static final int UNKNOWN = 3;

  @Option(names = "--json", description = "Print one line of JSON.")
  boolean json;

  @Mixin protected Connection connection = new Connection();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec spec;

  /** Returns the exit code. */
  protected abstract int run(Transport cluster) throws IOException;

  /** Ends the message that an answer could not be printed. */
  protected String advice() {
    return "";
  }

  @Override
  public final Integer call() throws IOException {
    try (Transport cluster = connection.open()) {
      int exitCode = run(cluster);
      if (exitCode == OK && StandardOutput.isLost(spec.commandLine().getOut())) {
        // Not FAILED, since whatever was asked for has been done.
        err().line("skald: the cluster answered, but the output could not be written" + advice());
        return UNKNOWN;
      }
      return exitCode;
    } catch (IllegalArgumentException | BadJsonException e) {
      return fail(BAD_USAGE, 400, String.valueOf(e.getMessage()));
    } catch (Refused e) {
      return fail(FAILED, 409, String.valueOf(e.getMessage()));
    } catch (CompletionException e) {
      if (e.getCause() instanceof SkaldException failure) {
        int code = failure.outcomeUnknown() ? UNKNOWN : FAILED;
        return fail(code, failure.status(), String.valueOf(failure.getMessage()));
      }
      throw e;
    }
  }

  /** The command has found, by itself, that it must not go on. */
  public static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Refused(String reason) {
      super(reason);
    }
  }

  protected final int fail(int exitCode, int status, String detail) {
    if (json) {
      ObjectNode problem = JsonNodeFactory.instance.objectNode().put("status", status);
      out().json(problem.put("detail", detail).put("outcomeUnknown", exitCode == UNKNOWN));
    } else {
      err().line(status == 422 ? "skald: refused: " + detail : "skald: " + detail);
    }
    return exitCode;
  }

  protected final Screen out() {
    return new Screen(spec.commandLine().getOut());
  }

  protected final Screen err() {
    return new Screen(spec.commandLine().getErr());
  }
}
