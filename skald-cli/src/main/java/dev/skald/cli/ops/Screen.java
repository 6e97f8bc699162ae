package dev.skald.cli.ops;

import dev.skald.core.json.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;

/** All that the commands print goes through here, so that no data acts as a control code. */
final class Screen {
  /** One column of a table of JSON rows. */
  record Column(String heading, Function<JsonNode, String> cell) {
    static Column field(String heading, String name) {
      return new Column(heading, row -> Text.of(row.path(name)));
    }
  }

  private final PrintWriter out;

  Screen(PrintWriter out) {
    this.out = out;
  }

  void line(String text) {
    out.println(Text.inert(text));
    out.flush();
  }

  /** One line of ASCII, which reads the same whatever the terminal's encoding. */
  void json(JsonNode value) {
    line(Json.mapper().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(value));
  }

  /** A line for each of an array's values. Returns whether all that was ever printed got out. */
  boolean jsonLines(JsonNode values) {
    ObjectWriter ascii = Json.mapper().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);
    values.forEach(value -> out.println(Text.inert(ascii.writeValueAsString(value))));
    return !out.checkError();
  }

  void indented(JsonNode value) {
    value.toPrettyString().lines().forEach(this::line);
  }

  /** Prints aligned columns, leaving out those that are empty in every row. */
  void table(List<JsonNode> rows, Column... columns) {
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
