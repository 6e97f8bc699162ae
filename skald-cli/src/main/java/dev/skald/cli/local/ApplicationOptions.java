package dev.skald.cli.local;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which application nodes run. */
final class ApplicationOptions {
  @Option(
      names = "--main",
      paramLabel = "CLASS",
      description = "Your application's main class. Default: Tidewell.")
  @Nullable String mainClass;

  @Option(
      names = "--classpath",
      paramLabel = "PATH",
      description = "Your application's jars and folders, as for java -cp. Skald's are added.")
  @Nullable String classpath;

  String mainClassOr(Example example) {
    return mainClass == null ? example.mainClass() : mainClass;
  }
}
