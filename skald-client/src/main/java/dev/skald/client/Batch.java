package dev.skald.client;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The calls of one request to {@code /v1/batch}. */
final class Batch {
  static final int MAX_CALLS = 1000;
  private static final int MAX_BYTES = 512 << 10;

  final int node;
  final List<Line> lines = new ArrayList<>();
  final List<Call> calls = new ArrayList<>();
  private int bytes;
  private int maxCalls = MAX_CALLS;
  private boolean full;

  Batch(int node) {
    this.node = node;
  }

  /** Whether {@code call} may join. The first that may not closes the batch. */
  boolean fits(Call call) {
    boolean tooMany = calls.size() >= Math.min(maxCalls, call.largestBatch);
    full |= !calls.isEmpty() && (tooMany || bytes + call.size() > MAX_BYTES);
    return !full;
  }

  boolean full() {
    return full;
  }

  void add(Line line, Call call) {
    lines.add(line);
    calls.add(call);
    bytes += call.size();
    maxCalls = Math.min(maxCalls, call.largestBatch);
  }

  HttpCall request() {
    ByteArrayOutputStream out = new ByteArrayOutputStream(bytes + 64 * calls.size());
    for (Call call : calls) {
      out.write(out.size() == 0 ? '[' : ',');
      call.writeTo(out);
    }
    out.write(']');
    return HttpCall.of("POST", "v1", "batch").withBody(out.toByteArray());
  }

  /**
   * Whether the answer to the whole request may be due to one of its calls, or to their size. They
   * then go again in smaller batches, until each has an answer of its own.
   */
  boolean mustBeHalved(Answer whole) {
    return calls.size() > 1
        && whole.source() != Answer.Source.CLIENT
        && (whole.status() == 400 || whole.status() == 413);
  }

  /** Each call's share of the answer to the whole request. */
  List<Answer> split(Answer whole) {
    if (!whole.succeeded()) {
      return Collections.nCopies(calls.size(), whole);
    }
    if (!whole.body().isArray() || whole.body().size() != calls.size()) {
      return split(Answer.local(502, "The answer to a batch does not match its calls", true));
    }
    List<Answer> answers = new ArrayList<>(calls.size());
    for (JsonNode entry : whole.body()) {
      int status = entry.path("status").asInt(502);
      Answer own =
          Answer.of("The node", status, entry.path("body"), whole.retryAfter())
              .withTypeHash(entry.path("typeHash").asString(""));
      answers.add(whole.unknown() ? own.withUnknown(true) : own);
    }
    return answers;
  }
}
