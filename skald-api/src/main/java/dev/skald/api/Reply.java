package dev.skald.api;

/** A handler's new state, and its result. */
public record Reply<S, R>(S state, R result) {}
