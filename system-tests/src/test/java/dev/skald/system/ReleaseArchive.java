package dev.skald.system;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** Which of the checkout's files the release archive has in the same place, by its descriptor. */
record ReleaseArchive(List<PathMatcher> includes, List<PathMatcher> excludes) {
  private static final Path ROOT = Path.of("..");

  static ReleaseArchive asDescribed() throws Exception {
    Document descriptor =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(ROOT.resolve("skald-dist/src/archive.xml").toFile());
    return new ReleaseArchive(patterns(descriptor, "include"), patterns(descriptor, "exclude"));
  }

  /** It has a folder if it has any file in that. */
  boolean has(Path fileOrFolder) throws IOException {
    try (Stream<Path> paths = Files.walk(fileOrFolder.normalize())) {
      return paths
          .filter(Files::isRegularFile)
          .map(ROOT::relativize)
          .anyMatch(file -> matches(includes, file) && !matches(excludes, file));
    }
  }

  private static boolean matches(List<PathMatcher> patterns, Path file) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(file));
  }

  private static List<PathMatcher> patterns(Document descriptor, String element) throws Exception {
    String query = "//fileSet[outputDirectory='.']//" + element;
    NodeList found =
        (NodeList)
            XPathFactory.newInstance()
                .newXPath()
                .evaluate(query, descriptor, XPathConstants.NODESET);
    return IntStream.range(0, found.getLength())
        // To Maven, two stars and a slash also match no folder at all.
        .mapToObj(i -> found.item(i).getTextContent().replace("**/", "{,**/}"))
        .map(glob -> FileSystems.getDefault().getPathMatcher("glob:" + glob))
        .toList();
  }
}
