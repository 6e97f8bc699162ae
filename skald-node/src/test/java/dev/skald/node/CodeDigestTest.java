package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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

  private long digestOf(Path entry) {
    return CodeDigest.of(List.of(entry), List.of(), dir.resolve("data"));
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
    Path app = jar("app.jar", JarFile.MANIFEST_NAME, "Class-Path: lib.jar\n");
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
}
