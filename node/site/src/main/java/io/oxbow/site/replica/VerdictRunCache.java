package io.oxbow.site.replica;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the verdict runs of one prefix for a scan of the tentative log, which also owns it. */
final class VerdictRunCache {
  private static final int MAX_CACHED_BYTES = 4 << 20;

  record StoredRun(VerdictRun run, long version) {}

  private final CommittedPrefix prefix;
  private final Map<SessionKey, StoredRun> runsBySession = new HashMap<>();
  private long cachedBytes;

  VerdictRunCache(CommittedPrefix prefix) {
    this.prefix = prefix;
  }

  /** Returns the session's first run that ends at or after {@code sequence}. */
  @Nullable StoredRun findRun(SessionKey session, long sequence) {
    StoredRun cached = runsBySession.get(session);
    if (cached != null && cached.run().findVerdict(sequence) != null) {
      return cached;
    }
    SetRecords set = prefix.getSetRecords();
    Effect record =
        prefix
            .getState()
            .findCeiling(
                set.createSessionPrefix(session), set.createVerdictRunKey(session, sequence));
    if (record == null) {
      return null;
    }
    if (cachedBytes >= MAX_CACHED_BYTES) {
      runsBySession.clear();
      cachedBytes = 0;
    }
    StoredRun stored =
        new StoredRun(
            VerdictRun.decode(SetRecords.getKeyNumber(record.key()), record.getLiveValue()),
            record.version());
    runsBySession.put(session, stored);
    cachedBytes += record.getSizeBytes();
    return stored;
  }
}
