package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.watch.WatchedValue;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Streaming;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Server-sent events, made of one long poll after another. The next begins once an event has been
 * written, so a slow reader gets fewer events and holds no more memory.
 */
final class EventStream {
  static final String TYPE = "text/event-stream";

  /** A comment is sent this often, since proxies close connections that are idle for 30 s. */
  private static final int WAIT_MILLIS = 20_000;

  /** A browser waits this many milliseconds before each attempt, and need not back off. */
  private static final String RETRY = "retry: 1000\n";

  /** The last header keeps nginx from holding events back. */
  private static final Map<String, String> HEADERS =
      Map.of("content-type", TYPE, "x-accel-buffering", "no");

  interface Poll {
    void ask(String after, int waitMillis, Consumer<Answer> done);
  }

  private final Poll poll;
  private final BooleanSupplier hurried;
  private final Streaming.Sink sink;
  private final UnaryOperator<Answer> addHeaders;
  private final Runnable ended;
  private String version;
  private boolean begun;

  EventStream(
      String after,
      Poll poll,
      BooleanSupplier hurried,
      Streaming.Sink sink,
      UnaryOperator<Answer> addHeaders,
      Runnable ended) {
    version = after;
    this.poll = poll;
    this.hurried = hurried;
    this.sink = sink;
    this.addHeaders = addHeaders;
    this.ended = ended;
  }

  /** A browser gives up after any status but 200, so what may pass is told as an event. */
  static Answer refusal(Answer problem) {
    return problem.status() == 429 || problem.status() >= 500 ? problemEvent(problem) : problem;
  }

  void next() {
    if (begun && hurried.getAsBoolean()) {
      end(part(RETRY + "\n"));
    } else {
      poll.ask(version, begun ? WAIT_MILLIS : 0, this::take);
    }
  }

  private void take(Answer answer) {
    if (answer.status() != 200) {
      end(begun ? problemEvent(answer) : refusal(answer));
      return;
    }
    String latest = WatchedValue.versionIn(answer.body());
    String before = begun ? "" : RETRY;
    Answer part =
        latest.equals(version)
            ? part(before + ":\n\n")
            : event(before + "id: " + latest + "\n", answer);
    version = latest;
    begun = true;
    sink.write(addHeaders.apply(part), this::next);
  }

  private void end(Answer last) {
    ended.run();
    sink.accept(addHeaders.apply(last));
  }

  private static Answer problemEvent(Answer problem) {
    return event(RETRY + "event: problem\n", problem);
  }

  /** JSON can have a line break only as white space, which would end the field. */
  private static Answer event(String fields, Answer data) {
    byte[] head = (fields + "data: ").getBytes(UTF_8);
    byte[] json = data.body();
    byte[] event = Arrays.copyOf(head, head.length + json.length + 2);
    for (int i = 0; i < json.length; i++) {
      event[head.length + i] = json[i] == '\n' || json[i] == '\r' ? (byte) ' ' : json[i];
    }
    Arrays.fill(event, event.length - 2, event.length, (byte) '\n');
    return new Answer(200, event, HEADERS);
  }

  private static Answer part(String text) {
    return new Answer(200, text.getBytes(UTF_8), HEADERS);
  }
}
