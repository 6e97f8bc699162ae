package dev.skald.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import dev.skald.model.value.RandomType.Build;
import dev.skald.model.value.RandomType.Field;
import dev.skald.model.value.RandomType.Meeting;
import dev.skald.model.value.RandomType.Row;
import dev.skald.model.value.RandomType.Struct;
import dev.skald.testsupport.Cases;
import java.io.ByteArrayOutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generates programs, each with three builds, and changes one state under random upgrades and
 * rollbacks. A model says what each build must read, and exactly when it must refuse. Search
 * further with {@code -Dseed} and {@code -Dvalues.programs}.
 */
@SuppressWarnings("NullAway")
class EvolutionPropertyTest {
  private static final long SEED = Cases.firstSeed();
  private static final int PROGRAMS = Integer.getInteger("values.programs", 25);
  private static final int TURNS = 300;

  private static final String IMPORTS =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.skald.api.Added;
      import dev.skald.api.Unknown;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      import org.jspecify.annotations.Nullable;
      """;

  private int unreadable;
  private int waited;
  private int keptByAnOlderBuild;

  @Test
  void everyValueComesBackEqualOrIsRefused(@TempDir Path folder) throws Exception {
    List<RandomProgram> programs = new ArrayList<>();
    StringBuilder source = new StringBuilder(IMPORTS);
    for (int i = 0; i < PROGRAMS; i++) {
      programs.add(new RandomProgram(new Random(SEED * 1_000_003 + i * 7919L)));
      for (int build = 0; build < RandomProgram.BUILDS; build++) {
        source.append(programs.get(i).source("P" + i + "B" + build, build));
      }
    }
    try (URLClassLoader classes = compile(source.toString(), folder)) {
      for (int i = 0; i < PROGRAMS; i++) {
        List<Build> builds = new ArrayList<>();
        for (int build = 0; build < RandomProgram.BUILDS; build++) {
          builds.add(new Build(build, classes.loadClass("P" + i + "B" + build)));
        }
        run(programs.get(i).state, builds, new Random(SEED + i));
      }
    }
    assertThat(List.of(unreadable, waited, keptByAnOlderBuild)).allMatch(count -> count > 50);
  }

  private URLClassLoader compile(String source, Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("Programs.java"), source);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, "-proc:none", file.toString());
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()}, getClass().getClassLoader());
  }

  private void run(Struct state, List<Build> builds, Random random) {
    List<ValueCodec> codecs = builds.stream().map(build -> codec(state, build)).toList();
    Object model = null;
    byte[] stored = null;
    for (int turn = 0; turn < TURNS; turn++) {
      Build build = builds.get(random.nextInt(builds.size()));
      ValueCodec codec = codecs.get(build.number());
      if (model == null || random.nextInt(10) == 0) {
        model = state.next(random, build.number());
        stored = codec.write(state.toJava(model, build));
        continue;
      }
      byte[] before = stored;
      Meeting meeting = new Meeting(build.number());
      Row read = (Row) state.rewritten(model, meeting);
      if (meeting.unreadable) {
        assertThatThrownBy(() -> codec.read(before)).isInstanceOf(UnreadableException.class);
        unreadable++;
        continue;
      }
      assertThat(RandomType.withoutUnknown(codec.read(before)))
          .isEqualTo(state.toJava(read, build));
      assertThat(Json.tree(Json.validText(Stored.json(before))).isObject()).isTrue();
      if (meeting.wouldErase) {
        assertThatThrownBy(() -> Codecs.turn(codec, before, same -> same))
            .isInstanceOf(UnreadableException.class);
        waited++;
        continue;
      }
      List<Field> fields = state.fieldsIn(build.number());
      int changed = random.nextInt(fields.size());
      Field field = fields.get(changed);
      Object value = field.type().next(random, build.number());
      stored =
          Codecs.turn(
              codec,
              before,
              old -> {
                List<Object> parts = RandomType.partsOf(old);
                parts.set(changed, field.type().toJava(value, build));
                return RandomType.construct(old.getClass(), parts);
              });
      keptByAnOlderBuild += read.fields().size() > fields.size() ? 1 : 0;
      read.fields().put(field.name(), value);
      model = read;
    }
  }

  /** Its initial state gives each added field what the model expects, and holds no records. */
  private static ValueCodec codec(Struct state, Build build) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (Field field : state.fieldsIn(build.number())) {
      boolean isPrimitive =
          field.type() instanceof RandomType.Scalar type && type.scalar().isPrimitive();
      fields.put(field.name(), isPrimitive ? field.type().next(new Random(0), 0) : field.absent());
    }
    return Codecs.state(state.toJava(new Row(state, fields), build));
  }
}
