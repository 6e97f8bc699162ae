package dev.skald.system;

import static dev.skald.system.RealCluster.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The project that {@code skald new} writes compiles, passes its tests and survives a kill. */
@Timeout(240)
class NewProjectTest {
  @TempDir static Path temp;
  private static Path project;
  private static Path classes;

  @BeforeAll
  static void writeAndCompile() throws IOException {
    project = temp.resolve("My Bank & Co");
    classes = temp.resolve("classes");
    Cli.succeed("new", project);
    List<String> args =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                classes.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    try (Stream<Path> files = Files.walk(project)) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(args::add);
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exit =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, args.toArray(String[]::new));
    assertThat(exit).as(errors.toString(UTF_8)).isZero();
  }

  @Test
  void itIsNamedAfterItsFolderAndOverwritesNothing() throws IOException {
    assertThat(Files.readString(project.resolve("pom.xml")))
        .contains("<artifactId>my-bank-co</artifactId>")
        .doesNotContain("@");
    assertThat(Cli.run("new", project).err()).contains("is not empty");
  }

  @Test
  void itsTestsPass() throws Exception {
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {classes.toUri().toURL()}, getClass().getClassLoader())) {
      Constructor<?> suite = loader.loadClass("com.example.TransferTest").getDeclaredConstructor();
      suite.setAccessible(true);
      List<Method> tests =
          Stream.of(suite.getDeclaringClass().getDeclaredMethods())
              .filter(method -> method.isAnnotationPresent(Test.class))
              .toList();
      assertThat(tests).hasSize(3);
      for (Method test : tests) {
        test.setAccessible(true);
        test.invoke(suite.newInstance());
      }
    }
  }

  @Test
  void itsSagaSurvivesABadUpgradeAndTheLossOfANode() throws Exception {
    try (RealCluster cluster =
        RealCluster.up(
            temp.resolve("cluster"), "--main", "com.example.Main", "--classpath", classes)) {
      cluster.call("account/ann/deposit", "{'amount':100}");

      Files.writeString(
          Files.createDirectories(temp.resolve("bad/com/example")).resolve("Main.class"), "junk");
      Cli upgrade = Cli.run("upgrade", "--dir", cluster.dir(), "--classpath", temp.resolve("bad"));
      assertThat(upgrade.err()).contains("no node was touched", "ClassFormatError");
      Cli forced =
          Cli.run("upgrade", "--dir", cluster.dir(), "--classpath", temp.resolve("bad"), "--force");
      assertThat(forced.err()).contains("n1 exited", "ClassFormatError");
      assertThat(Json.tree(Files.readAllBytes(cluster.dir().resolve("cluster.json"))))
          .isEqualTo(cluster.description());

      String transfer = "{'from':'ann','to':'bob','amount':30}";
      cluster.insist("PUT", "/v1/sagas/transfer/t1", transfer);
      cluster.kill("n1");
      assertThat(cluster.runSaga("transfer/t1", transfer)).isEqualTo("completed");
      assertThat(cluster.state("account/ann")).isEqualTo(json("{'balance':70}"));
      assertThat(cluster.state("account/bob")).isEqualTo(json("{'balance':30}"));
    }
  }
}
