package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What makes a class path another build. */
class CodeDigestTest {
  @TempDir Path dir;

  private long digestOf(Path... entries) {
    return CodeDigest.of(
        List.of(entries), List.of(), dir.resolve("data"), CodeDigest.Scope.INDEXES);
  }

  private long namesOf(Path... entries) {
    return CodeDigest.of(List.of(entries), List.of(), dir.resolve("data"), CodeDigest.Scope.NAMES);
  }

  private Path jar(String name, String file, String content) throws IOException {
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(dir.resolve(name)))) {
      out.putNextEntry(new ZipEntry(file));
      out.write(content.getBytes(UTF_8));
    }
    return dir.resolve(name);
  }

  @Test
  void aJarCountsByItsContentAndThatOfTheJarsThatItNames() throws IOException {
    Path app = jar("app.jar", JarFile.MANIFEST_NAME, "Class-Path: file:conf/ lib.jar\n");
    assertThat(digestOf(jar("lib.jar", "A.class", "1")))
        .isEqualTo(digestOf(jar("copy.jar", "A.class", "1")));
    long before = digestOf(app);

    jar("lib.jar", "A.class", "2");

    assertThat(digestOf(app)).isNotEqualTo(before);
  }

  @Test
  void aFoldersResourcesCountButNotANodesData() throws IOException {
    Path classes = Files.createDirectory(dir.resolve("classes"));
    long ofClasses = digestOf(classes);
    long ofAll = digestOf(dir);

    Files.writeString(classes.resolve("rates.txt"), "2");
    Files.writeString(Files.createDirectory(dir.resolve("data")).resolve("log"), "2");

    assertThat(digestOf(classes)).isNotEqualTo(ofClasses);
    assertThat(digestOf(dir)).isEqualTo(ofAll);
  }

  @Test
  void orderCountsOnlyWhereItDecidesWhichClassIsLoaded() throws IOException {
    Path shop = jar("shop.jar", "A.class", "1");
    Path patch = jar("patch.jar", "A.class", "2");
    Path one = jar("one.jar", "module-info.class", "1");
    Path two = jar("two.jar", "module-info.class", "2");

    assertThat(digestOf(shop, one, two)).isEqualTo(digestOf(two, one, shop));
    assertThat(namesOf(shop, one, two)).isEqualTo(namesOf(two, one, shop));
    assertThat(namesOf(shop, patch)).isNotEqualTo(namesOf(patch, shop));
  }

  @Test
  void namesDependOnCodeButNotOnHowItIsPackedOrWhatLiesBesideIt() throws IOException {
    long packed = namesOf(jar("shop.jar", "A.class", "1"));
    Path folder = Files.createDirectory(dir.resolve("elsewhere"));
    Files.writeString(folder.resolve("A.class"), "1");
    Files.writeString(folder.resolve("node.toml"), "node = 'n2'");

    assertThat(namesOf(folder, jar("stamp.jar", "META-INF/built", "today"))).isEqualTo(packed);
    assertThat(namesOf(folder, jar("names.jar", "prefix.txt", "bill"))).isNotEqualTo(packed);
    Files.writeString(folder.resolve("A.class"), "2");
    assertThat(namesOf(folder)).isNotEqualTo(packed);
  }

  @Test
  void aProcessWithItsOwnCommandLineIsKnownByItsClassPath() {
    assertThat(CodeDigest.of(App.named("shop"), dir).forNames()).isNotZero();
  }
}
