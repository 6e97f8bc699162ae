package dev.skald.client;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The calls of one request to {@code /v1/batch}. */
final class Batch {
  private static final int MAX_CALLS = 1000;
  private static final int MAX_BYTES = 512 << 10;

  final int node;
  final List<Line> lines = new ArrayList<>();
  final List<Call> calls = new ArrayList<>();
  private int bytes;
  private boolean full;

  Batch(int node) {
    this.node = node;
  }

  /** Whether {@code call} may join. The first that may not closes the batch. */
  boolean fits(Call call) {
    full |= !calls.isEmpty() && (calls.size() == MAX_CALLS || bytes + call.size() > MAX_BYTES);
    return !full;
  }

  boolean full() {
    return full;
  }

  void add(Line line, Call call) {
    lines.add(line);
    calls.add(call);
    bytes += call.size();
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

  /** Each call's share of the answer to the whole request. */
  List<Answer> split(Answer whole) {
    if (!whole.succeeded()) {
      return Collections.nCopies(calls.size(), whole);
    }
    List<Answer> answers = new ArrayList<>(calls.size());
    for (JsonNode entry : whole.body()) {
      answers.add(
          Answer.of(entry.path("status").asInt(502), entry.path("body"), whole.retryAfter()));
    }
    return answers.size() == calls.size()
        ? answers
        : split(Answer.local(502, "The answer to a batch had the wrong length", true));
  }
}
