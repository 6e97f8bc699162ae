package dev.skald.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works on one cluster's folder. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class FolderCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  protected Path dir;

  @Spec CommandSpec spec;

  protected abstract void run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    return CommandLine.ExitCode.OK;
  }

  protected final void warn(String line) {
    spec.commandLine().getErr().println("skald: " + line);
  }

  protected final void say(String line) {
    spec.commandLine().getOut().println(line);
  }
}
