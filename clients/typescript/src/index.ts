export {
  Client,
  type IndexPage,
  type IndexRange,
  type IndexTotals,
  type IndexValue,
  type JournalEntry,
  type JournalPage,
  resultOf,
  type SagaStatus,
} from "./client.js";
export { prepare, type Call, type CallOptions } from "./call.js";
export { Refusal, SkaldError, UnreadableAnswer } from "./errors.js";
export type { Change, Ended, FeedPage } from "./feed.js";
export { Decimal, type Json } from "./json.js";
export type { Handler, ObjectType, Saga, Signal } from "./operations.js";
export type { Shape } from "./shape.js";
export type { ClientOptions } from "./transport.js";
export type { Watched } from "./watch.js";
