package dev.skald.api;

/** What a running saga has done so far. */
public interface Progress {
  /** The saga's id. */
  String id();

  /** The result of an earlier step. */
  <R> R get(Result<R> result);
}
