package dev.skald.core.replication;

/** What a starting replica finds that it has lost. No crash can cause either loss. */
enum LostFiles {
  NONE(""),
  STORE("its store is missing or older than its log"),

  /** Also of a replica that cleared its log to be rebuilt, and stopped before it had caught up. */
  LOG("its log is missing or incomplete");

  /** For an operator. */
  final String words;

  LostFiles(String words) {
    this.words = words;
  }
}
