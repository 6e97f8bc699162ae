package dev.skald.verify.trial;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A command that ends in a {@link Verdict}. Anything that stops it is one line and exit code 3. */
@Command(exitCodeOnInvalidInput = 3, sortOptions = false)
public abstract class Checking implements Callable<Integer> {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  protected abstract Verdict run(PrintStream out) throws IOException;

  protected static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  @Override
  public final Integer call() {
    try {
      return run(System.out).exitCode();
    } catch (IllegalArgumentException | IllegalStateException | UncheckedIOException e) {
      System.err.println("skald: " + e.getMessage());
    } catch (IOException e) {
      System.err.println("skald: " + e);
    }
    return Verdict.COULD_NOT_RUN.exitCode();
  }
}
