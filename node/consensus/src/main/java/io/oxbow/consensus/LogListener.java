package io.oxbow.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state machine's side of a {@link ReplicatedLog}. Calls arrive in order on one loop. */
public interface LogListener {
  /**
   * Delivers the next entries, starting after the applied index that the log was opened with or
   * that of the last installed checkpoint. See {@link ReplicatedLog#acknowledgeDelivery}.
   */
  void onCommitted(List<CommittedEntry> entries);

  /**
   * The term or its leader changed. This ends the period that {@link #onLeaderReady} began: each of
   * its undelivered proposals may or may not be delivered later.
   *
   * @param leader null while no leader is known
   */
  void onLeaderChanged(long term, @Nullable String leader);

  /** This member leads {@code term}, and every entry of an earlier term has been delivered. */
  void onLeaderReady(long term);

  /** Returns the last entry that has been executed. Any thread calls it; it must not block. */
  long getAppliedIndex();
}
