package dev.skald.node.api;

import dev.skald.core.cluster.Topology;
import dev.skald.core.host.CutReader;
import dev.skald.core.request.Request;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The requests under {@code /v1/admin/cuts/NUMBER/SHARD}, which {@code skald backup} makes. */
final class BackupRoutes {
  private static final Map<String, String> BINARY =
      Map.of("content-type", "application/octet-stream");

  private static final int MOST_RESTORES = 1_000_000;

  /** The end of the year 9999. */
  private static final long LATEST_CUT = 253_402_300_799_999L;

  private final Supplier<CutReader> cuts;

  BackupRoutes(Supplier<CutReader> cuts) {
    this.cuts = cuts;
  }

  static Request reach(Incoming in) throws Rejection {
    return new Request.Cut(shard(in), cut(in));
  }

  static Request arm(Incoming in) throws Rejection {
    Request.Arm.Window window =
        in.parameter("run").isEmpty()
            ? null
            : new Request.Arm.Window(
                number(in.parameter("run"), Long.MAX_VALUE),
                number(in.parameter("from"), LATEST_CUT),
                number(in.parameter("to"), LATEST_CUT));
    return new Request.Arm(shard(in), cut(in), number(in.parameter("cut"), LATEST_CUT), window);
  }

  static Request releaseCalls(Incoming in) throws Rejection {
    return new Request.ReleaseCalls(
        (int) number(in.segment(3), Topology.HASHES - 1),
        in.parameter("same-course").equals("true"),
        in.parameter("despite-changes").equals("true"));
  }

  static Answer refusalBeside(URI survivor) {
    return Answer.problem(
        409,
        "The cluster that was backed up still runs at %s, so this one's calls would repeat its payments. To replace it, stop all its nodes for good first"
            .formatted(survivor));
  }

  static Request endRecovery(Incoming in) throws Rejection {
    String epoch = in.parameter("epoch");
    return new Request.EndRecovery(
        (int) number(in.segment(3), Topology.HASHES - 1),
        epoch.isEmpty() ? 0 : (int) number(epoch, MOST_RESTORES),
        in.parameter("all").equals("true"));
  }

  Supplier<CompletableFuture<Answer>> describe(Incoming in) throws Rejection {
    int shard = shard(in);
    long cut = cut(in);
    return () ->
        answer(
            cuts.get().describe(shard, cut),
            saved ->
                saved.map(Answer::json).orElse(new Answer(202, new byte[] {'{', '}'}, Map.of())));
  }

  Supplier<CompletableFuture<Answer>> read(Incoming in) throws Rejection {
    int shard = shard(in);
    long cut = cut(in);
    int part = (int) number(in.segment(5), Integer.MAX_VALUE);
    long offset = number(in.parameter("offset"), Long.MAX_VALUE);
    int length = (int) number(in.parameter("length"), CutReader.MAX_READ);
    return () ->
        answer(
            cuts.get().read(shard, cut, part, offset, length),
            bytes -> new Answer(200, bytes, BINARY));
  }

  Supplier<CompletableFuture<Answer>> release(Incoming in) throws Rejection {
    int shard = shard(in);
    long cut = cut(in);
    return () -> answer(cuts.get().release(shard, cut), done -> Answer.json(Map.of()));
  }

  private static <T> CompletableFuture<Answer> answer(
      CompletableFuture<T> result, Function<T, Answer> success) {
    return result.handle(
        (value, failure) ->
            failure == null
                ? success.apply(value)
                : Answer.problem(
                    failure instanceof IOException ? 404 : 500,
                    String.valueOf(failure.getMessage())));
  }

  private static long cut(Incoming in) throws Rejection {
    return number(in.segment(3), LATEST_CUT);
  }

  private static int shard(Incoming in) throws Rejection {
    return (int) number(in.segment(4), Topology.HASHES - 1);
  }

  private static long number(String text, long most) throws Rejection {
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > most) {
      throw new Rejection(
          400,
          "A cut, shard, epoch, part, offset or length is missing, or is not a number from 0 to "
              + most);
    }
    return Long.parseLong(text);
  }
}
