package io.oxbow.bench.measure;

/** What a latency sample timed. Each starts at the operation's scheduled time. */
public enum LatencyKind {
  /** Until a write's acknowledgement. */
  ACK,
  /** Until the answer to a tentative read. */
  READ,
  /** Until a write's verdict, at a site that is never cut. */
  LIVE_VERDICT,
  /** Until the load driver itself started the operation. It is part of the three others. */
  DRIVER_LAG
}
