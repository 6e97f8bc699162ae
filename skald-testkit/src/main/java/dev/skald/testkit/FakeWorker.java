package dev.skald.testkit;

import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.RemoteStep;
import dev.skald.model.catalog.Declarations;
import dev.skald.model.json.Json;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Stands in for the workers of a {@link dev.skald.api.RemoteService}: give it to {@link Sim#serve}.
 * As they do, it runs and undoes each call at most once. It has no secret, so it checks no
 * signature, and the {@link Sim} signs its answers.
 */
public final class FakeWorker implements FakeService {
  /** A step's {@code run}. Any exception but a refusal leads to another attempt. */
  public interface Run<S, R> {
    R run(S step) throws Exception;
  }

  private record Posted(String step, @Nullable JsonNode input, @Nullable String undo) {}

  private record Applied(RemoteStep<?> step, @Nullable Object result, Runnable undo) {}

  private final Map<String, Run<byte[], Applied>> steps = new HashMap<>();
  private final Map<String, FakeResponse> answers = new HashMap<>();
  private final Map<String, Applied> inEffect = new LinkedHashMap<>();

  /** Adds a step, or replaces it. Until then its calls get 404, and are repeated. */
  public <S extends RemoteStep<R>, R> FakeWorker step(
      Class<S> type, Run<S, R> run, BiConsumer<S, R> undo) {
    steps.put(
        Declarations.storedName(type),
        input -> {
          S step = Json.read(input, type);
          R result = run.run(step);
          return new Applied(step, result, () -> undo.accept(step, result));
        });
    return this;
  }

  /** Adds a step whose only effect is to be {@link #inEffect}. */
  public <S extends RemoteStep<R>, R> FakeWorker step(Class<S> type, Run<S, R> run) {
    return step(type, run, (step, result) -> {});
  }

  /** The steps of that type which have been applied and not undone, oldest first. */
  public <S extends RemoteStep<?>> List<S> inEffect(Class<S> type) {
    return inEffect.values().stream()
        .map(Applied::step)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  @Override
  public Http.Response answer(FakeRequest request) throws Exception {
    Posted posted = request.json(Posted.class);
    if (posted.undo() != null) {
      return undo(posted.undo());
    }
    String key = request.header("webhook-id").orElseThrow();
    Run<byte[], Applied> step = steps.get(posted.step());
    if (answers.containsKey(key)) {
      return answers.get(key);
    } else if (step == null) {
      return answer(404, "failed", "it has no step " + posted.step());
    }
    FakeResponse answer;
    try {
      Applied applied = step.run(Json.write(posted.input()));
      answer = answer(200, "applied", applied.result());
      inEffect.put(key, applied);
    } catch (Refusal refusal) {
      answer = answer(422, "refused", refusal.getMessage());
    }
    answers.put(key, answer);
    return answer;
  }

  private FakeResponse undo(String key) {
    String ofUndo = key + "-undo";
    if (!answers.containsKey(ofUndo)) {
      Applied applied = inEffect.get(key);
      if (applied == null) {
        answers.putIfAbsent(key, answer(422, "refused", "its undo came first"));
        return answer(409, "failed", "it has not applied this call");
      }
      applied.undo().run();
      inEffect.remove(key);
      answers.put(key, answer(422, "refused", "it has been undone"));
    }
    return answers.computeIfAbsent(ofUndo, done -> answer(200, "applied", null));
  }

  private static FakeResponse answer(int status, String outcome, @Nullable Object body) {
    return new FakeResponse(
        status,
        Map.of("skald-outcome", outcome, WorkerSignatures.WANTED, ""),
        Json.writeRequest(body));
  }
}
