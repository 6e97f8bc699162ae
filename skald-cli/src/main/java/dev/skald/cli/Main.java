package dev.skald.cli;

import dev.skald.cli.backup.BackupCommand;
import dev.skald.cli.backup.RestoreCommand;
import dev.skald.cli.backup.RestoreNodeCommand;
import dev.skald.cli.jvm.Example;
import dev.skald.cli.local.AddNodeCommand;
import dev.skald.cli.local.DownCommand;
import dev.skald.cli.local.InitCommand;
import dev.skald.cli.local.NodeCommand;
import dev.skald.cli.local.Release;
import dev.skald.cli.local.RemoveNodeCommand;
import dev.skald.cli.local.RenewCommand;
import dev.skald.cli.local.TokenCommand;
import dev.skald.cli.local.TrainCommand;
import dev.skald.cli.local.UpCommand;
import dev.skald.cli.ops.Ops;
import dev.skald.cli.project.NewCommand;
import dev.skald.cli.remote.StandardOutput;
import dev.skald.cli.roll.RestartCommand;
import dev.skald.cli.roll.UpgradeCommand;
import dev.skald.node.config.LocalPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root of the command line. It exits with 0, with 1 on a failure, or with 2 on bad usage. */
@Command(
    name = "skald",
    description = "Sharded durable objects, and sagas that finish or are undone.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private Main() {}

  /** The commands, with {@code example} as the application to run when none is named. */
  public static CommandLine commandLine(Example example, List<Class<?>> more) {
    CommandLine root =
        new CommandLine(new Main())
            .addSubcommand(new NewCommand())
            .addSubcommand(new InitCommand(example))
            .addSubcommand(new UpCommand(example))
            .addSubcommand(new DownCommand())
            .addSubcommand(new NodeCommand(example))
            .addSubcommand(new TrainCommand())
            .addSubcommand(new AddNodeCommand())
            .addSubcommand(new RemoveNodeCommand())
            .addSubcommand(new RestartCommand())
            .addSubcommand(new UpgradeCommand())
            .addSubcommand(new BackupCommand())
            .addSubcommand(new RestoreCommand(example))
            .addSubcommand(new RestoreNodeCommand())
            .addSubcommand(new RenewCommand())
            .addSubcommand(new TokenCommand());
    Ops.COMMANDS.forEach(root::addSubcommand);
    more.forEach(root::addSubcommand);
    return root.setOut(new StandardOutput())
        .registerConverter(Path.class, Main::localPath)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::badUsage)
        .setExecutionExceptionHandler(Main::failed);
  }

  private static Path localPath(String text) {
    try {
      return LocalPath.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int badUsage(CommandLine.ParameterException e, String[] args) {
    CommandLine command = e.getCommandLine();
    if (args.length == 0) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("skald: " + e.getMessage());
      CommandLine.UnmatchedArgumentException.printSuggestions(e, command.getErr());
      command.getErr().println("See: " + command.getCommandSpec().qualifiedName() + " --help");
    }
    return command.getCommandSpec().exitCodeOnInvalidInput();
  }

  /** Mistakes and the machine's refusals get one line. Anything else is a bug, and gets a trace. */
  private static int failed(Exception e, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    Exception cause = e instanceof UncheckedIOException wrapped ? wrapped.getCause() : e;
    String message =
        switch (cause) {
          case NoSuchFileException missing -> missing.getFile() + " does not exist";
          case AccessDeniedException denied -> "no permission for " + denied.getFile();
          case IOException io -> io.getMessage();
          case IllegalArgumentException mistake -> mistake.getMessage();
          case null, default -> throw e;
        };
    command.getErr().println("skald: " + message);
    return command.getCommandSpec().exitCodeOnExecutionException();
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Skald " + Release.version()};
    }
  }
}
