import type { JournalEntry, SagaStatus } from "./client.js";

/** One turn of an object. */
export interface Change<S> extends JournalEntry {
  /** Its key. */
  object: string;
  /** What the turn left, if the feed has it. */
  state?: S;
  /** True if the object has been deleted since, and that state with it. */
  erased?: boolean;
  /** Why the cluster's build can't read that state, if it can't. */
  error?: string;
}

/** How a saga ended. Its times are in epoch milliseconds. */
export interface Ended extends SagaStatus {
  id: string;
  startedAt: number;
  endedAt: number;
}

/** One shard's next part of a feed, oldest first. */
export interface FeedPage<T> {
  entries: T[];
  /** The cursors that replace the one given. There are two if the shard has split. */
  next: string[];
  /** Whether there is nothing more for now. */
  caughtUp: boolean;
}
