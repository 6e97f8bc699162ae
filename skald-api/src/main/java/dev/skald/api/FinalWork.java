package dev.skald.api;

/**
 * What a saga can do after its point of no return, where nothing needs an undo: an {@link Action},
 * an addressed {@link Event} or {@link Command}, or any {@link Work}.
 */
public sealed interface FinalWork<R> permits FinalWork.OnObject, Work, Action {
  /** Made by {@link Event#to} and {@link Command#to}. */
  record OnObject<R>(Message<?> message, String key) implements FinalWork<R> {}
}
