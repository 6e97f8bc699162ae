package dev.skald.simulation.planted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A patch in {@code simulation/planted}. */
record Bug(String name) {
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Path FOLDER = ROOT.resolve("simulation/planted");

  static List<Bug> all() throws IOException {
    try (Stream<Path> patches = Files.list(FOLDER)) {
      return patches
          .sorted()
          .map(patch -> new Bug(patch.getFileName().toString().replace(".patch", "")))
          .toList();
    }
  }

  /** The {@code Class#method} that must catch it. If there is none, a seed must. */
  Optional<String> test() throws IOException {
    return linesAfter("Test: ").stream().findFirst();
  }

  /** Patches copies of the files that it changes, and compiles those alone into the folder. */
  void compileInto(Path folder, String classPath) throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder.toString()));
    for (String file : linesAfter("+++ b/")) {
      Path copy = folder.resolve(file);
      Files.createDirectories(copy.getParent());
      Files.copy(ROOT.resolve(file), copy);
      arguments.add(copy.toString());
    }
    applyIn(folder);
    var errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(status).withFailMessage("It does not compile:%n%s", errors.toString(UTF_8)).isZero();
  }

  private void applyIn(Path folder) throws IOException, InterruptedException {
    var command = new ProcessBuilder("git", "apply", patch().toString());
    // In a folder of some repository, git would skip the files without a word.
    command.environment().put("GIT_CEILING_DIRECTORIES", folder.getParent().toString());
    Process git = command.directory(folder.toFile()).redirectErrorStream(true).start();
    String errors = new String(git.getInputStream().readAllBytes(), UTF_8);
    assertThat(git.waitFor()).withFailMessage("It does not apply:%n%s", errors).isZero();
  }

  private List<String> linesAfter(String prefix) throws IOException {
    return Files.readAllLines(patch()).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }

  private Path patch() {
    return FOLDER.resolve(name + ".patch");
  }
}
