package io.oxbow.commit.log;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The verdict runs that were last resolved for duplicates. Many blocks of a backlog can need the
 * same run, and resolving it decodes a whole record of the write log. Thread-safe.
 */
public final class ResolvedRunCache {
  private static final long MAX_BYTES = 16 << 20;

  private record Key(RecordKey runKey, RunReference reference) {}

  private final LinkedHashMap<Key, Effect> runs =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long sizeBytes;

  /** Like {@link WriteLogReader#resolveRecord}. */
  public Effect resolveRecord(Effect record, WriteLogReader reader) {
    RunReference reference = RunReference.find(record);
    if (reference == null) {
      return record;
    }
    Key key = new Key(record.key(), reference);
    Effect run = findRun(key);
    if (run == null) {
      run = reader.resolveRecord(record);
      addRun(key, run);
    }
    return run;
  }

  private synchronized @Nullable Effect findRun(Key key) {
    return runs.get(key);
  }

  private synchronized void addRun(Key key, Effect run) {
    if (runs.putIfAbsent(key, run) == null) {
      sizeBytes += run.getSizeBytes();
    }
    while (sizeBytes > MAX_BYTES) {
      sizeBytes -= runs.pollFirstEntry().getValue().getSizeBytes();
    }
  }
}
