package dev.skald.core.host;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.shard.RetainedCut;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Gives a backup the cuts that a node's replicas keep. Any thread may use it. A future fails with
 * an IOException if the node does not have the cut.
 */
public final class CutReader {
  /** The most bytes in one read, so that a loop is never long in sending them. */
  public static final int MAX_READ = 256 << 10;

  private final IntFunction<Worker> workerOfShard;

  CutReader(IntFunction<Worker> workerOfShard) {
    this.workerOfShard = workerOfShard;
  }

  /** Completes once the node's pace lets a backup move so many more bytes. */
  public CompletableFuture<Boolean> awaitPace(int shard, int bytes) {
    CompletableFuture<Boolean> paced = new CompletableFuture<>();
    workerOfShard.apply(shard).whenPaced(bytes, () -> paced.complete(true));
    return paced;
  }

  /** Empty while the cut is still being saved. */
  public CompletableFuture<Optional<ShardCut>> describe(int shard, long number) {
    return ask(shard, number, (cut, answer) -> answer.complete(cut.description()));
  }

  /** Up to {@code length} bytes of one of the cut's files, at the node's pace. */
  public CompletableFuture<byte[]> read(int shard, long number, int part, long offset, int length) {
    return ask(
        shard,
        number,
        (cut, answer) ->
            cut.read(
                part,
                offset,
                Math.min(length, MAX_READ),
                bytes -> {
                  if (bytes == null) {
                    answer.completeExceptionally(
                        new IOException("That part of the cut can't be read"));
                  } else {
                    workerOfShard
                        .apply(shard)
                        .whenPaced(bytes.length, () -> answer.complete(bytes));
                  }
                }));
  }

  /** Lets the cut's files go. */
  public CompletableFuture<Boolean> release(int shard, long number) {
    return ask(
        shard,
        number,
        (cut, answer) -> {
          cut.discard();
          answer.complete(true);
        });
  }

  private <T> CompletableFuture<T> ask(
      int shard, long number, BiConsumer<RetainedCut, CompletableFuture<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Worker worker = workerOfShard.apply(shard);
    worker.execute(
        () -> {
          if (!worker.shards().withCut(shard, number, kept -> question.accept(kept, answer))) {
            answer.completeExceptionally(
                new IOException("This node does not have cut " + number + " of shard " + shard));
          }
        });
    return answer;
  }
}
