package dev.skald.api;

import java.util.function.Function;

/** Turns a stored {@code from} into the next version of the record {@code type}. */
public record RecordMigration<T>(
    Class<? extends Record> type, Class<T> from, Function<T, ?> change) {}
