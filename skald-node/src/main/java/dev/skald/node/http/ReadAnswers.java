package dev.skald.node.http;

import java.util.concurrent.Executor;

/**
 * Paces one loop's answers to reads. Refusing a read costs as much as serving it, so no queue can
 * shed a flood of them. But a connection brings nothing more until it has its answer, so a flood
 * whose answers yield to other work ties up only itself. See journal/wide-paths.md.
 */
final class ReadAnswers {
  static final int MOST_PROMPT = 64;

  private final Executor atEndOfRound;
  private final Executor inSpareTime;
  private int prompt;

  ReadAnswers(Executor atEndOfRound, Executor inSpareTime) {
    this.atEndOfRound = atEndOfRound;
    this.inSpareTime = inSpareTime;
  }

  /** Writes it as any other answer or, if many such are waiting already, in spare time. */
  void add(Runnable write) {
    if (prompt == MOST_PROMPT) {
      inSpareTime.execute(write);
      return;
    }
    prompt++;
    atEndOfRound.execute(
        () -> {
          prompt--;
          write.run();
        });
  }
}
