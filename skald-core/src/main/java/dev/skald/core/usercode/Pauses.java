package dev.skald.core.usercode;

import dev.skald.core.request.JsonObject;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The code that a shard does not run for any key, until an operator resumes it. */
public final class Pauses {
  private static final String HANGS = "it did not return for many keys";

  private record Pause(String reason, long since) implements Row {
    static Pause read(Input in) {
      return new Pause(in.string(), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.string(reason).varint(since);
    }
  }

  private final Rows rows;
  private final SlowCode slowCode;
  private final LongSupplier now;
  private final Map<CodeName, Pause> paused = new LinkedHashMap<>();

  public Pauses(Rows rows, SlowCode slowCode, LongSupplier now) {
    this.rows = rows;
    this.slowCode = slowCode;
    this.now = now;
    rows.forEachKey(
        Table.PAUSE, key -> paused.put(CodeName.read(key.from(1)), rows.require(key, Pause::read)));
  }

  /** Fails if the code is paused, or if it has hung so often on this node that it now must be. */
  void check(CodeName code) throws Failure {
    if (slowCode.hangsTooOften(code)) {
      pause(code, HANGS);
    }
    Pause pause = paused.isEmpty() ? null : paused.get(code);
    if (pause != null) {
      throw new Failure(
          ResultCode.FAILED, code + " is paused until an operator resumes it: " + pause.reason());
    }
  }

  public void pause(CodeName code, String reason) {
    if (!paused.containsKey(code)) {
      Pause pause = new Pause(reason, now.getAsLong());
      paused.put(code, pause);
      rows.put(keyOf(code), pause);
    }
  }

  public void resume(CodeName code) {
    slowCode.forgetHangs(code);
    if (paused.remove(code) != null) {
      rows.delete(keyOf(code));
    }
  }

  public Set<CodeName> all() {
    return paused.keySet();
  }

  public List<JsonObject> describe() {
    return paused.entrySet().stream()
        .map(
            entry ->
                new JsonObject()
                    .text("type", entry.getKey().type())
                    .text("handler", entry.getKey().name())
                    .text("reason", entry.getValue().reason())
                    .number("since", entry.getValue().since()))
        .toList();
  }

  public static Key keyOf(CodeName code) {
    return Key.of(code.writeTo(Table.PAUSE.key()));
  }
}
