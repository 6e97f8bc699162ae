package dev.skald.node.backup;

import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs long work on a thread of its own, one job at a time, and remembers how the last few ended.
 * Whoever asks for a job names it, so asking again is safe.
 */
final class Jobs {
  /** How long an answer waits for its job to end. */
  static final int POLL_MILLIS = 2000;

  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
  private static final int REMEMBERED = 8;

  /**
   * Gives a result that can be written as JSON, or nothing if the job is to be forgotten and asked
   * for again. It may leave notes for the operator.
   */
  interface Work {
    Optional<?> run(Consumer<String> note) throws IOException, InterruptedException;
  }

  private record Job(Thread thread, List<String> notes, CompletableFuture<Progress> end) {}

  private final String threadName;
  private final SequencedMap<String, Job> jobs = new LinkedHashMap<>();

  Jobs(String threadName) {
    this.threadName = threadName;
  }

  /** Does nothing if that job is known, or if another is running. */
  synchronized void startIfIdle(String id, Work work) {
    if (jobs.containsKey(id) || running() != null) {
      return;
    }
    List<String> notes = new CopyOnWriteArrayList<>();
    CompletableFuture<Progress> end = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform().daemon().name(threadName).start(() -> run(id, work, notes, end));
    jobs.put(id, new Job(thread, notes, end));
    if (jobs.size() > REMEMBERED) {
      jobs.pollFirstEntry();
    }
  }

  private void run(String id, Work work, List<String> notes, CompletableFuture<Progress> end) {
    String failure = "The backup met an error; see the node's log";
    try {
      Optional<?> result = work.run(note -> note(note, notes));
      if (result.isEmpty()) {
        forget(id);
      }
      end.complete(new Progress(notes, result.map(Json::write).map(Json::tree).orElse(null), null));
    } catch (IOException | ConfigException e) {
      failure = String.valueOf(e.getMessage());
      LOG.warn("A backup has failed: {}", failure);
    } catch (InterruptedException e) {
      failure = "The backup was interrupted";
    } finally {
      end.complete(new Progress(notes, null, failure));
    }
  }

  private static void note(String note, List<String> notes) {
    LOG.warn("{}", note);
    notes.add(note);
  }

  private synchronized void forget(String id) {
    jobs.remove(id);
  }

  synchronized boolean knows(String id) {
    return jobs.containsKey(id);
  }

  /** Answers once the job has ended, or the one in its way has, or else after a short while. */
  synchronized CompletableFuture<Progress> progress(String id) {
    Job own = jobs.get(id);
    Job awaited = own != null ? own : running();
    Progress unfinished =
        new Progress(own == null ? List.of() : List.copyOf(own.notes), null, null);
    return awaited == null
        ? CompletableFuture.completedFuture(unfinished)
        : awaited
            .end
            .thenApply(ended -> own == null ? unfinished : ended)
            .completeOnTimeout(unfinished, POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Tells the running job, if any, to stop. */
  synchronized void interrupt() {
    Job job = running();
    if (job != null) {
      job.thread.interrupt();
    }
  }

  private @Nullable Job running() {
    Job last = jobs.isEmpty() ? null : jobs.lastEntry().getValue();
    return last == null || last.end.isDone() ? null : last;
  }
}
