package dev.skald.cli.local;

import dev.skald.cli.jvm.ApplicationOptions;
import dev.skald.cli.jvm.Example;
import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.node.MissingDeclarations;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code skald node}. A JVM can't replace itself, so this prints the node's command, each word
 * ended by a zero byte, and {@code bin/skald} executes that.
 */
@Command(
    name = "node",
    description = "Run one node in the foreground, on a JVM that is sized from its configuration.",
    footer = "%nSKALD_JAVA_OPTS adds flags to the JVM.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodeCommand implements Callable<Integer> {
  private final Example example;

  @Parameters(paramLabel = "FILE", description = "The node's node.toml.")
  private Path config;

  @Mixin private ApplicationOptions application = new ApplicationOptions();

  @Spec private CommandSpec spec;

  public NodeCommand(Example example) {
    this.example = example;
  }

  @Override
  public Integer call() throws IOException {
    Libraries libraries = new Libraries(application.classpath);
    String main = application.mainClassIn(libraries, example);
    PrintWriter out = spec.commandLine().getOut();
    NodeConfig own = NodeConfig.loadOwn(config);
    List<String> command =
        JavaCommand.node(
            own.memory(),
            own.loops(),
            libraries.jvmFlags(),
            libraries.inPlace(),
            main,
            config.toAbsolutePath());
    String checked = "-D" + MissingDeclarations.REFUSE_PROPERTY + "=true";
    new AotCache(spec.commandLine().getErr()::println)
        .addIfMade(JavaCommand.withFlags(command, List.of(libraries.inPlaceFlag(), checked)))
        .forEach(word -> out.print(word + '\0'));
    out.flush();
    return CommandLine.ExitCode.OK;
  }
}
