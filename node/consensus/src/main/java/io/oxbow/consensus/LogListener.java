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
   * Previews entries that follow the delivered ones in this member's log, and that may never be
   * committed. An entry with the index of an earlier preview replaces it and all later ones. Any
   * entry may be delivered without a preview.
   */
  default void onAppended(List<CommittedEntry> entries) {}

  /**
   * Returns whether {@link #onAppended} is worth a call. Any thread calls it; it must not block.
   */
  default boolean usesPreviews() {
    return false;
  }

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
