package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.slf4j.LoggerFactory;

/**
 * Hashes all the code that a process can run, wherever it is installed and whenever it was packed.
 */
final class CodeDigest {
  private final MessageDigest digest = Sha256.newDigest();
  private final Set<Path> seen = new HashSet<>();
  private final Path data;

  private CodeDigest(Path data) {
    this.data = data.toAbsolutePath().normalize();
  }

  /** For this process, whose node keeps its data in {@code data}. Only indexes need it. */
  static long of(App app, Path data) {
    if (app.indexes().isEmpty()) {
      return 0;
    }
    List<Path> entries =
        Stream.of("java.class.path", "jdk.module.path")
            .map(name -> System.getProperty(name, ""))
            .filter(path -> !path.isEmpty())
            .flatMap(path -> Stream.of(path.split(File.pathSeparator, -1)))
            .map(Path::of)
            .toList();
    List<Class<?>> types =
        Stream.<Class<?>>concat(
                app.objects().stream().map(type -> type.initial().getClass()),
                app.sagas().stream().map(Saga::inputType))
            .toList();
    return of(entries, types, data);
  }

  /** A framework may have loaded {@code types} from outside the {@code entries}. */
  static long of(List<Path> entries, List<Class<?>> types, Path data) {
    CodeDigest code = new CodeDigest(data);
    try {
      for (Path entry : entries) {
        code.add(entry);
      }
      for (Class<?> type : types) {
        CodeSource source = type.getProtectionDomain().getCodeSource();
        if (source != null && source.getLocation() != null) {
          code.add(source.getLocation().toURI());
        }
      }
      return Bytes.getLong(code.digest.digest(), 0);
    } catch (IOException | UncheckedIOException | URISyntaxException unreadable) {
      LoggerFactory.getLogger(CodeDigest.class)
          .warn(
              "The class path can't be read, so indexes take this node for a new build.",
              unreadable);
      return new SecureRandom().nextLong();
    }
  }

  private void add(URI location) throws IOException, URISyntaxException {
    if ("file".equals(location.getScheme())) {
      add(Path.of(location));
    }
  }

  private void add(Path given) throws IOException, URISyntaxException {
    Path entry = given.toAbsolutePath().normalize();
    if (!seen.add(entry) || !Files.exists(entry)) {
      return;
    }
    if (Files.isDirectory(entry)) {
      addFolder(entry);
      return;
    }
    try (JarFile jar = new JarFile(entry.toFile(), false)) {
      addJar(jar, entry.toUri());
    } catch (ZipException sourceFile) {
      addContent(entry);
    }
  }

  /**
   * A folder that also holds the node's data has more than code in it, so only its classes count.
   */
  private void addFolder(Path folder) throws IOException {
    String suffix = data.startsWith(folder) ? ".class" : "";
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file :
          all.filter(each -> each.toString().endsWith(suffix))
              .filter(Files::isRegularFile)
              .sorted()
              .toList()) {
        digest.update((folder.relativize(file) + "\0").getBytes(UTF_8));
        addContent(file);
      }
    }
  }

  private void addContent(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
  }

  /** A jar lists its files' checksums, so they need not be read. */
  private void addJar(JarFile jar, URI location) throws IOException, URISyntaxException {
    jar.stream()
        .sorted(Comparator.comparing(JarEntry::getName))
        .forEach(
            file ->
                digest.update(
                    new Output(128)
                        .string(file.getName())
                        .i64(file.getSize())
                        .i64(file.getCrc())
                        .toBytes()));
    Manifest manifest = jar.getManifest();
    String more =
        manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    if (more != null && !more.isBlank()) {
      for (String relative : more.strip().split("\\s+", -1)) {
        add(location.resolve(new URI(relative)));
      }
    }
  }
}
