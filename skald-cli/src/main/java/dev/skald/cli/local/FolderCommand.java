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
abstract class FolderCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path dir;

  @Spec CommandSpec spec;

  abstract void run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    return CommandLine.ExitCode.OK;
  }

  final void warn(String line) {
    spec.commandLine().getErr().println("skald: " + line);
  }

  final void say(String line) {
    spec.commandLine().getOut().println(line);
  }
}
