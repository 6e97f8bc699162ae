package dev.skald.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.cli.local.Release;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code skald new}. The project's files are resources beside this class. */
@Command(name = "new", description = "Write a small Maven project with a saga and its tests.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NewCommand implements Callable<Integer> {
  private static final List<String> FILES =
      List.of(
          ".gitignore",
          "README.md",
          "pom.xml",
          "src/main/java/com/example/Account.java",
          "src/main/java/com/example/Main.java",
          "src/main/java/com/example/Transfer.java",
          "src/test/java/com/example/TransferTest.java");

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  private Path dir;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    requireEmpty();
    // A release archive carries Skald's Maven artifacts; a checkout must install them.
    Optional<Path> home =
        Optional.ofNullable(System.getProperty("skald.launcher"))
            .map(launcher -> Path.of(launcher).resolveSibling("..").normalize());
    Optional<Path> repository = home.map(root -> root.resolve("repository")).filter(Files::exists);
    String repositories = repository.map(NewCommand::repositoriesXml).orElse("");
    for (String file : FILES) {
      Path target = dir.resolve(file);
      Files.createDirectories(target.resolveSibling(""));
      Files.writeString(
          target,
          template(file)
              .replace("@name@", name())
              .replace("@version@", Release.version())
              .replace("@repositories@", repositories),
          StandardOpenOption.CREATE_NEW);
    }

    PrintWriter out = spec.commandLine().getOut();
    out.println("Wrote " + name() + " to " + dir + ". Its README.md says how to test and run it.");
    if (repository.isEmpty()) {
      out.println(
          "Unless Maven already has Skald's artifacts, go to "
              + home.map(Path::toString).orElse("Skald's checkout")
              + " and run: bin/maven install -DskipTests");
    }
    return CommandLine.ExitCode.OK;
  }

  private static String repositoriesXml(Path repository) {
    return """
        <repositories>
          <repository>
            <id>skald</id>
            <url>%s</url>
          </repository>
        </repositories>

      """
        .formatted(repository.toUri().toString().replace("&", "&amp;"));
  }

  private void requireEmpty() throws IOException {
    if (Files.isDirectory(dir)) {
      try (Stream<Path> files = Files.list(dir)) {
        if (files.anyMatch(file -> !file.endsWith(".git"))) {
          throw new IllegalArgumentException(dir + " is not empty");
        }
      }
    } else if (Files.exists(dir)) {
      throw new IllegalArgumentException(dir + " is a file, not a folder");
    }
  }

  /** The folder's name, as far as Maven allows it. */
  private String name() {
    String name =
        String.valueOf(dir.toAbsolutePath().normalize().getFileName())
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^a-z0-9]+", "-")
            .replaceAll("^-|-$", "");
    return name.isEmpty() ? "app" : name;
  }

  private static String template(String file) throws IOException {
    String resource = Path.of(file).getFileName() + ".template";
    try (InputStream in = NewCommand.class.getResourceAsStream(resource)) {
      return new String(requireNonNull(in, resource).readAllBytes(), UTF_8);
    }
  }
}
