package dev.skald.api;

/**
 * What a saga's step does: an addressed {@link Step} or an {@link ExternalStep}, which can be
 * undone, or an {@link ExternalRead}, which need not be.
 */
public sealed interface Work<R> extends FinalWork<R>
    permits Work.OnObject, ExternalStep, ExternalRead {
  /** Made by {@link Step#to} and {@link StepWithResult#to}. */
  record OnObject<R>(Message<?> step, String key) implements Work<R> {}
}
