// What a generated module declares. `$types` only carries type arguments, and is never set.
// No name in an application begins with $, so these fields can stand beside its handlers and signals.

import type { Shape } from "./shape.js";

/** How the described build writes an answer. */
export interface Answering {
  readonly $shape: Shape;
  readonly $hash: string;
}

/** A type of object, whose state is an `S`. */
export interface ObjectType<S> extends Answering {
  readonly $object: string;
  readonly $types?: () => S;
}

/** An exposed handler, which takes an `I` and gives an `R`. */
export interface Handler<I, R> extends Answering {
  readonly $owner: string;
  readonly $handler: string;
  readonly $writes: boolean;
  readonly $types?: (input: I) => R;
}

/** A type of saga, whose input is an `I` and whose result is an `R`. */
export interface Saga<I, R = unknown> {
  readonly $saga: string;
  readonly $shape: Shape;
  /** Null if the result's type is not declared. */
  readonly $hash: string | null;
  readonly $types?: (input: I) => R;
}

/** A signal that a saga waits for, whose value is a `V`. */
export interface Signal<V> {
  readonly $owner: string;
  readonly $signal: string;
  readonly $types?: (value: V) => void;
}
