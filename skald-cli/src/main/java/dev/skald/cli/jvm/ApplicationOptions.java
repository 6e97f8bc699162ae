package dev.skald.cli.jvm;

import dev.skald.node.config.ConfigException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which application nodes run. */
public final class ApplicationOptions {
  @Option(
      names = "--main",
      paramLabel = "CLASS",
      description =
          "Your application's main class. Default: a Spring Boot jar's own, or else Tidewell.")
  public @Nullable String mainClass;

  @Option(
      names = "--classpath",
      paramLabel = "PATH",
      description =
          "Your application's jars and folders, with its libraries, as in 'target/app.jar:target/lib/*'. Skald's are added.")
  public @Nullable String classpath;

  public boolean given() {
    return mainClass != null || classpath != null;
  }

  /** The class that the JVM must run. Fails now if it is not there. */
  public String mainClassIn(Libraries libraries, Example example) throws IOException {
    SpringBootJar boot = libraries.springBoot();
    if (boot != null) {
      if (mainClass != null && !mainClass.equals(boot.startClass())) {
        throw new ConfigException(
            "That Spring Boot jar starts " + boot.startClass() + "; leave out --main");
      }
      return boot.launcher();
    }
    if (classpath != null && mainClass == null) {
      throw new ConfigException("--classpath needs --main");
    }
    String main = mainClass == null ? example.mainClass() : mainClass;
    libraries.requireClass(main);
    return main;
  }
}
