package dev.skald.dist;

import dev.skald.cli.Main;
import dev.skald.cli.jvm.Example;
import dev.skald.tidewell.provider.ProviderCommand;
import dev.skald.verify.cli.BenchCommand;
import dev.skald.verify.cli.DemoCommand;
import dev.skald.verify.cli.VerifyCommand;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The main class of {@code bin/skald}. */
public final class Launcher {
  private Launcher() {}

  public static void main(String[] args) {
    // The JVM puts this character for bytes that it can't decode, so two keys could become one.
    if (Stream.of(args).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
      System.err.println(
          "skald: an argument is not valid text in this locale; use UTF-8, and set LC_ALL=C.UTF-8");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(commandLine().execute(args));
  }

  /** Every command. */
  public static CommandLine commandLine() {
    Example tidewell =
        new Example(dev.skald.tidewell.Main.class.getName(), ProviderCommand.class.getName());
    return Main.commandLine(
        tidewell,
        List.of(DemoCommand.class, VerifyCommand.class, BenchCommand.class, ProviderCommand.class));
  }
}
