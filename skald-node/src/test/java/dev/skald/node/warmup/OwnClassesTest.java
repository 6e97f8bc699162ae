package dev.skald.node.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OwnClassesTest {
  /** The training would put such a class in the cache, and every start would verify its jar. */
  @Test
  void noClassThatIsWarmedUpUsesASignedJar() throws IOException {
    Path classes = Path.of("target/classes");
    try (Stream<Path> files = Files.walk(classes)) {
      assertThat(files.filter(file -> OwnClasses.WANTED.test(classes.relativize(file).toString())))
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(file).content(ISO_8859_1).doesNotContain("org/bouncycastle"));
    }
  }
}
