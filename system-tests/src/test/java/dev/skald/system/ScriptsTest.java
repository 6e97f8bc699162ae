package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The scripts in {@code bin}, in a tiny checkout whose Maven only counts its runs. */
@Timeout(60)
class ScriptsTest {
  private static final String MAVEN =
      """
      #!/bin/sh
      echo run >> "$RUNS"
      if grep -q broken app/src/main/*; then echo "$PWD/app/src/main/A.java: no"; exit 1; fi
      mkdir -p skald-dist/target/lib
      cat app/src/main/* > skald-dist/target/skald-dist-1.jar
      """;

  @TempDir Path temp;
  private Path checkout;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = temp.toRealPath().resolve("a checkout");
    for (String script : List.of("bin/build", "bin/find-jdk")) {
      write(checkout.resolve(script), Files.readString(Path.of("..", script)));
    }
    for (String source :
        List.of("pom.xml", ".mvn/jvm.config", "app/pom.xml", "app/src/main/A.java")) {
      write(checkout.resolve(source), "one");
    }
    write(temp.resolve("tools/mvn"), MAVEN);
    jdk("21.0.4");
  }

  @Test
  void itBuildsOnceForEachStateOfTheSources() throws Exception {
    List<Process> atOnce = List.of(start("build"), start("build"), start("build"));
    Set<String> folders = new HashSet<>();
    for (Process build : atOnce) {
      folders.add(output(build));
    }
    assertThat(folders).hasSize(1);
    Path first = Path.of(folders.iterator().next(), "skald-dist-1.jar");
    Files.delete(temp.resolve("runs"));
    output(start("build"));
    assertThat(temp.resolve("runs")).doesNotExist();

    write(checkout.resolve("app/src/main/B.java"), "two");
    assertThat(Path.of(output(start("build")), "skald-dist-1.jar")).hasContent("onetwo");
    assertThat(first).hasContent("one");

    Files.delete(checkout.resolve("app/src/main/A.java"));
    assertThat(Path.of(output(start("build")), "skald-dist-1.jar")).hasContent("two");
  }

  @Test
  void aFailedBuildNamesTheRealFileAndIsNotKept() throws Exception {
    write(checkout.resolve("app/src/main/A.java"), "broken");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(errors(start("build")))
          .contains(checkout + "/app/src/main/A.java", "build failed");
    }
  }

  @Test
  void anOldJdkIsPassedOverOrRefused() throws Exception {
    Path old = jdk("17.0.15");
    Path wanted = jdk("25");
    ProcessBuilder find = script("find-jdk");
    find.environment().put("SKALD_JAVA_HOME", old.toString());
    assertThat(errors(find.start())).contains("not a JDK of version 21");

    find.environment().remove("SKALD_JAVA_HOME");
    find.environment().put("JAVA_HOME", old.toString());
    assertThat(Path.of(output(find.start()), "release")).content().contains("JAVA_VERSION=\"25");
    find.environment().put("JAVA_HOME", wanted.toString());
    assertThat(output(find.start())).isEqualTo(wanted.toString());
  }

  private Path jdk(String version) throws IOException {
    Path home = temp.resolve(".jdks").resolve(version);
    write(home.resolve("bin/javac"), "");
    write(home.resolve("release"), "JAVA_VERSION=\"" + version + "\"\n");
    return home;
  }

  private Process start(String name) throws IOException {
    return script(name).start();
  }

  private ProcessBuilder script(String name) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", checkout.resolve("bin").resolve(name).toString());
    builder.environment().put("HOME", temp.toString());
    builder.environment().put("RUNS", temp.resolve("runs").toString());
    builder.environment().put("PATH", temp.resolve("tools") + ":" + System.getenv("PATH"));
    return builder;
  }

  private static String output(Process process) throws Exception {
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(errors).isZero();
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }

  private static String errors(Process process) throws Exception {
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(errors).isNotZero();
    return errors;
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
