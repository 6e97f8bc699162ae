package dev.skald.cli.remote;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** All that the commands print goes through here, so that no data acts as a control code. */
public final class Screen {
  /** One column of a table of JSON rows. */
  public record Column(String heading, Function<JsonNode, String> cell) {
    public static Column field(String heading, String name) {
      return new Column(heading, row -> Text.of(row.path(name)));
    }
  }

  /** What could be read can be printed, however deep it is. */
  private static final ObjectWriter ASCII =
      new JsonMapper(
              JsonFactory.builder()
                  .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
                  .build())
          .writer();

  /** Output that may be a file, which earlier runs have written to and later ones will. */
  interface Lasting {
    void sync() throws IOException;

    boolean endsMidLine() throws IOException;
  }

  private final PrintWriter out;

  Screen(PrintWriter out) {
    this.out = out;
  }

  public void line(String text) {
    out.println(Text.inert(text));
    out.flush();
  }

  /** One line of ASCII, which reads the same whatever the terminal's encoding. */
  void json(JsonNode value) {
    line(ASCII.writeValueAsString(value));
  }

  /** A line for each of an array's values. Returns whether all that was ever printed got out. */
  public boolean jsonLines(Iterable<JsonNode> values) {
    values.forEach(value -> out.println(Text.inert(ASCII.writeValueAsString(value))));
    return !out.checkError();
  }

  /** Waits until all that was printed is on the disk, if it went to a file. */
  public void sync() throws IOException {
    if (out instanceof Lasting file) {
      file.sync();
    }
  }

  /** Ends a line that a crash cut short, which would spoil the next one too. */
  public void endTornLine() throws IOException {
    if (out instanceof Lasting file && file.endsMidLine()) {
      out.println();
    }
  }

  public void indented(JsonNode value) {
    value.toPrettyString().lines().forEach(this::line);
  }

  /** Prints aligned columns, leaving out those that are empty in every row. */
  public void table(List<JsonNode> rows, Column... columns) {
    List<StringBuilder> lines =
        Stream.generate(StringBuilder::new).limit(rows.size() + 1L).toList();
    for (Column column : columns) {
      List<String> cells =
          Stream.concat(Stream.of(column.heading()), rows.stream().map(column.cell()))
              .map(Text::inert)
              .toList();
      if (cells.stream().skip(1).anyMatch(cell -> !cell.isEmpty())) {
        int width = cells.stream().mapToInt(String::length).max().orElseThrow() + 2;
        for (int i = 0; i < cells.size(); i++) {
          lines.get(i).append(cells.get(i)).repeat(' ', width - cells.get(i).length());
        }
      }
    }
    lines.forEach(text -> line(text.toString().stripTrailing()));
  }
}
