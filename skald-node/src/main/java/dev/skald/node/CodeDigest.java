package dev.skald.node;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.model.catalog.ClassPath;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.node.backup.ApplicationCode;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.CodeSource;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.slf4j.LoggerFactory;

/**
 * Hashes all the code that a process can run, wherever it is installed and whenever it was packed.
 */
final class CodeDigest {
  enum Scope {
    /** Every file counts, since a needless check of the indexes costs only time. */
    INDEXES,
    /**
     * Only classes count, and jars' resources outside {@code META-INF}. The rest may be a node's
     * settings and logs, or the time of packing, and would make calls wait for an operator.
     */
    NAMES
  }

  private final Set<String> classes = new HashSet<>();
  private final Set<Path> seen = new HashSet<>();
  private final Path data;
  private final Scope scope;
  private long sum;

  private CodeDigest(Path data, Scope scope) {
    this.scope = scope;
    this.data = data.toAbsolutePath().normalize();
  }

  /** For this process, whose node keeps its data in {@code data}. */
  static ClassPath of(App app, Path data) {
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
    return new ClassPath(
        app.indexes().isEmpty() ? 0 : of(entries, types, data, Scope.INDEXES),
        ApplicationCode.ofThisProcess().isEmpty() ? of(entries, types, data, Scope.NAMES) : 0);
  }

  /** A framework may have loaded {@code types} from outside the {@code entries}. */
  static long of(List<Path> entries, List<Class<?>> types, Path data, Scope scope) {
    CodeDigest code = new CodeDigest(data, scope);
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
      return code.sum;
    } catch (IOException
        | UncheckedIOException
        | URISyntaxException
        | IllegalArgumentException unreadable) {
      LoggerFactory.getLogger(CodeDigest.class)
          .warn("The class path can't be read, so this node counts as a new build.", unreadable);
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
      addFile("", entry);
    }
  }

  /**
   * A folder that also holds the node's data has more than code in it, so only its classes count.
   */
  private void addFolder(Path given) throws IOException {
    String suffix = scope == Scope.NAMES || data.startsWith(given) ? ".class" : "";
    Path folder = given.toRealPath();
    Files.walkFileTree(
        folder,
        scope == Scope.NAMES ? Set.of() : Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (file.toString().endsWith(suffix) && Files.isRegularFile(file)) {
              addFile(folder.relativize(file).toString(), file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException goneOrBarred) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  private void addFile(String name, Path file) throws IOException {
    try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(file), new CRC32())) {
      long size = in.transferTo(OutputStream.nullOutputStream());
      count(name, size, in.getChecksum().getValue());
    }
  }

  /**
   * The order of {@code lib/*} differs between machines. So order counts only where it decides
   * which of two classes is loaded.
   */
  private void count(String name, long size, long checksum) {
    boolean isClass = name.endsWith(".class") && !name.endsWith("module-info.class");
    if (isClass ? classes.add(name) : scope == Scope.INDEXES || !name.startsWith("META-INF/")) {
      byte[] file = new Output(128).string(name).i64(size).i64(checksum).toBytes();
      sum += Bytes.hash(file, 0, file.length);
    }
  }

  /** A jar lists its files' checksums, so they need not be read. */
  private void addJar(JarFile jar, URI location) throws IOException, URISyntaxException {
    jar.stream()
        .filter(file -> !file.isDirectory())
        .forEach(file -> count(file.getName(), file.getSize(), file.getCrc()));
    Manifest manifest = jar.getManifest();
    String more =
        manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    if (more != null && !more.isBlank()) {
      for (String relative : more.strip().split("\\s+", -1)) {
        add(location.resolve(new URI(relative.replaceFirst("^file:(?!/)", ""))));
      }
    }
  }
}
