import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Requests of one kind, each sent once, at a rate or from so many clients. */
final class Stream {
  private static final int MOST_OPEN = 8000;
  private static final String DONE = "{\"status\":200";

  private final Supplier<String> requests;
  private final int callsEach;
  private final List<Long> waits = new ArrayList<>();
  private double rate;
  private int clients;
  private int open;
  private double nextAt;
  private long countedFrom;
  private long countedTo;
  private long answered;
  private long finished;
  private String lastRefusal = "";

  /** Each request is a batch if {@code callsEach} is more than 1. */
  Stream(int callsEach, Supplier<String> requests) {
    this.callsEach = callsEach;
    this.requests = requests;
  }

  /** Sends so many calls a second, or as many as its connections can carry. */
  Stream at(double callsPerSecond) {
    rate = callsPerSecond / callsEach;
    nextAt = System.nanoTime();
    return this;
  }

  /** Each client sends its next request when the last is answered, and ignores Retry-After. */
  Stream from(int clients) {
    this.clients = clients;
    return this;
  }

  void sendDue(Sockets sockets, long now) throws IOException {
    countedTo = now;
    for (int burst = 0; burst < 256 && open < MOST_OPEN; burst++) {
      if (rate > 0 ? nextAt > now : open >= clients) {
        return;
      }
      nextAt += 1e9 / rate;
      open++;
      sockets.send(requests.get(), answer -> count(answer, now));
    }
  }

  private void count(String answer, long sentAt) {
    open--;
    answered += callsEach;
    int done = callsEach > 1 ? doneIn(answer) : answer.startsWith("HTTP/1.1 20") ? 1 : 0;
    finished += done;
    if (done > 0) {
      waits.add((System.nanoTime() - sentAt) / 1_000_000);
    } else if (answer.contains("429") || answer.contains("503")) {
      lastRefusal = answer;
    } else {
      throw new IllegalStateException(answer);
    }
  }

  private static int doneIn(String batch) {
    int done = 0;
    for (int at = batch.indexOf(DONE); at >= 0; at = batch.indexOf(DONE, at + 1)) {
      done++;
    }
    return done;
  }

  void countAnew(long now) {
    countedFrom = now;
    answered = finished = 0;
    waits.clear();
    lastRefusal = "";
  }

  long finished() {
    return finished;
  }

  double finishedPerSecond() {
    return finished * 1e9 / (countedTo - countedFrom);
  }

  double refusedShare() {
    return 1 - (double) finished / Math.max(1, answered);
  }

  @Override
  public String toString() {
    Collections.sort(waits);
    return "%,.0f answered and %,.0f finished a second, %.1f%% refused, p50 %d ms, p99 %d ms%s"
        .formatted(
            answered * 1e9 / (countedTo - countedFrom),
            finishedPerSecond(),
            100 * refusedShare(),
            waits.isEmpty() ? -1 : waits.get(waits.size() / 2),
            waits.isEmpty() ? -1 : waits.get(waits.size() * 99 / 100),
            lastRefusal.replaceAll("(?s).*\"detail\":\"([^\"]*).*", " ($1)"));
  }
}
