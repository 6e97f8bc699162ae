package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Service;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodeDigestTest {
  @TempDir Path dir;

  record Bank() {}

  @Test
  void theSameClassesHaveOneNameWhereverTheyAre() throws IOException {
    Path folder = Files.createDirectories(dir.resolve("classes/shop")).getParent();
    Files.writeString(folder.resolve("shop/Pay.class"), "one");
    Files.writeString(folder.resolve("node.log"), "no code");

    assertThat(CodeDigest.of(List.of(folder, dir.resolve("missing.jar"))))
        .isEqualTo(CodeDigest.of(List.of(jar("a.jar", "shop/Pay.class", "one", ""))))
        .isNotEqualTo(CodeDigest.of(List.of(jar("b.jar", "shop/Pay.class", "two", ""))));
  }

  @Test
  void aJarThatAManifestNamesCounts() throws IOException {
    List<Path> main = List.of(jar("main.jar", "Main.class", "main", "lib.jar main.jar"));
    jar("lib.jar", "Keys.class", "one", "");
    long before = CodeDigest.of(main);
    assertThat(CodeDigest.of(main)).isEqualTo(before);

    jar("lib.jar", "Keys.class", "another", "");
    assertThat(CodeDigest.of(main)).isNotEqualTo(before);
  }

  @Test
  void codeThatCannotBeReadIsLikeNoOther() throws IOException {
    List<Path> damaged = List.of(Files.writeString(dir.resolve("a.jar"), "no jar"));

    assertThat(CodeDigest.of(damaged)).isNotEqualTo(CodeDigest.of(damaged));
  }

  @Test
  void anApplicationOnTheClassPathKeepsItsName() {
    App app = App.named("shop").service(Service.of("bank", Bank.class, new Bank()));

    assertThat(CodeDigest.of(app)).isEqualTo(CodeDigest.of(app));
  }

  @Test
  void aJarInsideAJarCounts() throws IOException {
    assertThat(CodeDigest.of(List.of(jar("a.jar", "BOOT-INF/lib/keys.jar", "one", ""))))
        .isNotEqualTo(CodeDigest.of(List.of(jar("b.jar", "BOOT-INF/lib/keys.jar", "two", ""))));
  }

  @Test
  @SuppressWarnings("deprecation") // Nothing else gives a jar: URL a handler, as Spring Boot does.
  void aLoaderOfWhatIsInsideAJarLoadsFromTheClassPath() throws IOException {
    List<Path> classPath = List.of(jar("app.jar", "Main.class", "main", "").toRealPath());
    String path = classPath.getFirst().toUri().getRawPath();
    URLStreamHandler unused =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) throws IOException {
            throw new IOException("nothing is loaded");
          }
        };
    URL classes = new URL("jar", null, -1, "nested:" + path + "/!BOOT-INF/classes/!/", unused);
    URL outside = dir.resolve("plugin.jar").toUri().toURL();

    try (URLClassLoader boot = new URLClassLoader(new URL[] {classes});
        URLClassLoader wider = new URLClassLoader(new URL[] {classes, outside})) {
      assertThat(CodeDigest.loadsOnlyFrom(boot, classPath)).isTrue();
      assertThat(CodeDigest.loadsOnlyFrom(wider, classPath)).isFalse();
    }
  }

  private Path jar(String name, String file, String content, String classPath) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path path = dir.resolve(name);
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(path), manifest)) {
      out.putNextEntry(new JarEntry(file));
      out.write(content.getBytes(UTF_8));
    }
    return path;
  }
}
