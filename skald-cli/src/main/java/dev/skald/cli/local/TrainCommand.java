package dev.skald.cli.local;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.jvm.SpringBootJar;
import dev.skald.node.config.Memory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code skald train}. It is apart from {@code skald node}, so that no start waits for it. */
@Command(
    name = "train",
    description = "Make the cache with which skald node starts fast, unless it exists.",
    footer = "%nSKALD_CACHE names the folder for it. Default: ~/.cache/skald.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TrainCommand implements Callable<Integer> {
  @Option(names = "--classpath", paramLabel = "PATH", description = "The same as for skald node.")
  private @Nullable String classpath;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Libraries libraries = new Libraries(classpath);
    SpringBootJar boot = libraries.springBoot();
    // The cache does not depend on a node's memory, loops, main class or configuration.
    List<String> node =
        JavaCommand.node(
            new Memory(Memory.LEAST),
            1,
            libraries.jvmFlags(),
            libraries.inPlace(),
            boot == null ? "Main" : boot.launcher(),
            Path.of("node.toml"));
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        new AotCache(out::println)
            .make(node)
            .map(file -> "The cache is " + file)
            .orElse("There is no cache. Nodes work without one; see docs/deployment.md."));
    return CommandLine.ExitCode.OK;
  }
}
