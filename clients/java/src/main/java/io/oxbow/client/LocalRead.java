package io.oxbow.client;

import io.oxbow.api.RecordReply;
import io.oxbow.client.core.CopyState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Records from one state of a {@link LocalCopy}. */
public final class LocalRead {
  private final CopyState.Snapshot snapshot;
  private final Duration age;
  private final Session session;

  LocalRead(CopyState.Snapshot snapshot, long nowMillis, Session session) {
    this.snapshot = snapshot;
    this.age = Duration.ofMillis(Math.max(0, nowMillis - snapshot.checkpoint().timeMillis()));
    this.session = session;
  }

  /** Returns the records in key order. */
  public List<RecordReply> getRecords() {
    return snapshot.records();
  }

  /** Returns the first record, or empty if there is none. */
  public Optional<RecordReply> getRecord() {
    return snapshot.records().stream().findFirst();
  }

  /** Returns at least the time since this state equalled a node's, by the device's wall clock. */
  public Duration getAge() {
    return age;
  }

  /** Returns the CSN of the committed layer. */
  public long getCsn() {
    return snapshot.checkpoint().csn();
  }

  /**
   * Returns the reader's own writes that are now in the outbox. The device does not run them, so
   * the records show only those that a site had accepted when the copy was last current.
   */
  public List<OutboxEntry> listPendingWrites() {
    return session.listPendingWrites(snapshot.checkpoint().principal()::equals);
  }
}
