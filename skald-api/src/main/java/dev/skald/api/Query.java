package dev.skald.api;

/** A client's linearizable read. It leaves no journal entry. */
public non-sealed interface Query<S, R> extends Message<S> {
  R read(S state, View view) throws Refusal;
}
