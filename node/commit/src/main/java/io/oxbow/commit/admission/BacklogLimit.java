package io.oxbow.commit.admission;

/** Why a round took no more backlog. */
enum BacklogLimit {
  /** No prepared block was queued. */
  BLOCKS,
  PROBE,
  BUDGET,
  SLOWEST_MEMBER,
  ROUND,
  /** A flush, compaction or the witnesses lag. */
  STORAGE
}
