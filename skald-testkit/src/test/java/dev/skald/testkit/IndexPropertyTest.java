package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.core.index.Lookup;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.testkit.IndexedProgram.Kind;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testsupport.Cases;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Generates types, indexes and deploys, and compares every look-up with a scan. Search further with
 * {@code -Dseed} and {@code -Dindexes.programs}.
 */
class IndexPropertyTest {
  private static final int PROGRAMS = Integer.getInteger("indexes.programs", 8);
  private static final int BUILDS = 6;

  private record Condition(UnaryOperator<Index<?>> declare, Predicate<JsonNode> holds) {}

  /** An index by one field. {@code values} gathers all that the field has had in any build. */
  private record Probe(
      String name, String by, String field, Condition condition, Set<String> values) {}

  private int rowsFound;

  @Test
  void aLookUpGivesWhatAScanWould(@TempDir Path folder) throws Exception {
    Random random = new Random(Cases.firstSeed());
    List<IndexedProgram> programs = new ArrayList<>();
    StringBuilder source = new StringBuilder(IndexedProgram.IMPORTS);
    for (int i = 0; i < PROGRAMS; i++) {
      programs.add(new IndexedProgram(random));
      for (int build = 0; build < BUILDS; build++) {
        source.append(programs.get(i).source("P" + i + "B" + build, build));
      }
    }
    Path file = Files.writeString(folder.resolve("Programs.java"), source);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, "-proc:none", file.toString());
    assertThat(status).as(errors.toString(UTF_8)).isZero();
    try (URLClassLoader classes =
        new URLClassLoader(new URL[] {folder.toUri().toURL()}, getClass().getClassLoader())) {
      for (int i = 0; i < PROGRAMS; i++) {
        List<App> builds = new ArrayList<>();
        for (int build = 0; build < BUILDS; build++) {
          Method app = classes.loadClass("P" + i + "B" + build).getDeclaredMethod("app");
          app.setAccessible(true);
          builds.add((App) app.invoke(null));
        }
        run(programs.get(i).kinds, builds, random);
      }
    }
    assertThat(rowsFound).isGreaterThan(20 * PROGRAMS);
  }

  private void run(List<Kind> kinds, List<App> builds, Random random) {
    List<Probe> all = IntStream.range(0, 6).mapToObj(i -> probe("i" + i, kinds, random)).toList();
    Cluster cluster =
        new Cluster(
            builds.getFirst(), new Layout(3, 1, 3, Settings.DEFAULT), random.nextLong(), null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, EnumSet.noneOf(Fault.class), 1000));
    write(caller, random);
    for (App plain : builds.subList(1, BUILDS)) {
      List<Probe> probes = all.stream().filter(probe -> random.nextInt(6) > 0).toList();
      Class<? extends Record> state =
          plain.objects().getFirst().initial().getClass().asSubclass(Record.class);
      App app = plain;
      for (Probe probe : probes) {
        app = app.index(probe.condition.declare.apply(Index.of(state, probe.name).by(probe.by)));
      }
      Catalog catalog = new Catalog(app);
      Deployment deployment = new Deployment(cluster, caller, app);
      deployment.check(catalog.manifest(), true); // A changed @Added needs force.
      deployment.finish();
      write(caller, random);
      cluster.time().runFor(500);
      List<JsonNode> scan = new ArrayList<>();
      Search things = new Search.Objects("thing", "", true, false);
      cluster
          .topology()
          .shards()
          .forEach(
              shard ->
                  caller
                      .expectSuccess(new Request.Find(shard.id(), things, "", 100))
                      .path("objects")
                      .forEach(scan::add));
      probes.forEach(probe -> compare(probe, scan, caller, catalog));
    }
  }

  private static void write(Caller caller, Random random) {
    for (int i = 0; i < 6; i++) {
      byte[] body = Json.write(Map.of("n", random.ints(4, 0, 3).boxed().toList()));
      caller.expectSuccess(
          Request.invoke("thing", "t" + random.nextInt(25), "put", body, "k" + random.nextLong()));
    }
  }

  private void compare(Probe probe, List<JsonNode> scan, Caller caller, Catalog catalog) {
    scan.forEach(row -> probe.values.add(textOf(row.path("state").path(probe.by))));
    probe.values.remove("");
    for (String value : probe.values) {
      List<String> expected =
          scan.stream()
              .filter(row -> textOf(row.path("state").path(probe.by)).equals(value))
              .filter(row -> probe.condition.holds.test(row.path("state").path(probe.field)))
              .map(row -> row.path("key").asString())
              .sorted()
              .toList();
      JsonNode page =
          caller.lookUp(
              catalog, new Lookup.Question("thing", probe.name, List.of(value), false, "", 100));
      assertThat(page.findValuesAsString("key"))
          .as("%s = %s in %s", probe.by, value, scan)
          .isEqualTo(expected);
      rowsFound += expected.size();
    }
  }

  private static String textOf(JsonNode value) {
    return value.isNull() ? "" : value.asString();
  }

  private static Probe probe(String name, List<Kind> kinds, Random random) {
    int by =
        random
            .ints(0, kinds.size())
            .filter(i -> kinds.get(i).isComparable())
            .findFirst()
            .orElseThrow();
    int tested = random.nextInt(kinds.size());
    String field = "f" + tested;
    Condition condition =
        switch (random.nextInt(kinds.get(tested) == Kind.WHOLE ? 6 : 3)) {
          case 0 -> new Condition(index -> index, value -> true);
          case 1 ->
              new Condition(index -> index.wherePresent(field), value -> !textOf(value).isEmpty());
          case 2 ->
              new Condition(index -> index.whereAbsent(field), value -> textOf(value).isEmpty());
          case 3 -> new Condition(index -> index.whereBelow(field, 0), value -> value.asLong() < 0);
          case 4 -> new Condition(index -> index.where(field, 0, 1), value -> value.asLong() >= 0);
          default -> new Condition(index -> index.whereNot(field, 1), value -> value.asLong() != 1);
        };
    return new Probe(name, "f" + by, field, condition, new HashSet<>());
  }
}
