package dev.skald.core.memory;

/**
 * What a node holds in proportion to its load. Each has a {@link Budget} to itself, so that nothing
 * waits for memory which only its own progress could free.
 */
public enum Use {
  /** Committed batches that await a checkpoint. */
  APPLIED_BATCHES(4),

  /** Each replica's records of resident work. Leaders keep less resident while this is full. */
  RECORDS(8),

  /** Applied log entries, kept for followers that are slightly behind. */
  KEPT_ENTRIES(32),

  /** Leaders' open and sealed batches, with the answers that they hold back. */
  UNCOMMITTED_BATCHES(24),

  /** Committed log entries that wait for a sync, or for room among the applied batches. */
  UNAPPLIED_ENTRIES(32),

  /** Entries that are being read from the disk, for a replay or a follower. */
  LOG_READS(32),

  // Parcels in inboxes, for each lane.
  URGENT_PARCELS(40),
  STEP_PARCELS(40),
  EVENT_PARCELS(40),

  /** Parcels that wait for one which they have overtaken, or for a backup's cut. */
  EARLY_PARCELS(64),

  /** What channels with a large backlog have just sent. */
  SENT_PARCELS(32),

  /** Clients' requests in leaders' queues. */
  QUEUED_REQUESTS(24),

  /** Calls that wait behind a slow handler. */
  SLOW_CALLS(32),

  /** The keys that objects' backlogs of schedules have read ahead. */
  BACKLOG_KEYS(48),

  /** The effects of turns that run off the loop. */
  SIDE_TURNS(16),

  /** Final stages that are being stored over several batches. */
  WIDE_STAGES(32),

  /** Spilled sagas' rows that stay decoded, since they will soon be read again. */
  KEPT_ROWS(16),

  /** Committed batches on their way to the archive. The rest are read from the log later. */
  ARCHIVE(16),

  /** Outside calls in flight, with their requests' bodies. */
  CALLS(12);

  /** It may have one part in this many of the heap. */
  final int parts;

  Use(int parts) {
    this.parts = parts;
  }
}
