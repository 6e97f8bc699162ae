package dev.skald.api;

import java.util.function.Function;

/** Stores each {@code type} as a {@code stored}. See {@link App#storeAs}. */
public record Conversion<T, S>(
    Class<T> type,
    Class<S> stored,
    Function<? super T, ? extends S> to,
    Function<? super S, ? extends T> from) {}
