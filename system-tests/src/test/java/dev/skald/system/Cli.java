package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** One run of the {@code skald} command, in this process. */
record Cli(int exit, String out, String err) {
  static Cli run(Object... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Launcher.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.of(args).map(String::valueOf).toArray(String[]::new));
    return new Cli(exit, out.toString(), err.toString());
  }

  static Cli succeed(Object... args) {
    Cli run = run(args);
    assertThat(run.exit).as(run.err).isZero();
    return run;
  }
}
