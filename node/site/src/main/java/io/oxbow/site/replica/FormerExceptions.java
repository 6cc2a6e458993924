package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.engine.Histories;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.UnpredictedVerdicts;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the exception list adds to a {@link ReportScan}: it outlives the verdicts, and has the
 * changes of earlier recoveries. It has the owner of its scan.
 */
final class FormerExceptions {
  private record WriteKey(SessionKey session, long sequence, long contentHash) {
    static WriteKey fromWrite(Write write) {
      return new WriteKey(write.getSessionKey(), write.getSequence(), write.getContentHash());
    }
  }

  private static final Set<Object> CUTOFF_CODES =
      Set.of("credential_revoked", "version_closed", "right_removed");

  /** The releases that accepted earlier formats kept no {@link UnpredictedVerdicts}. */
  private static final int MIN_TRACKED_WRITE_VERSION = 3;

  private final SetReader set;
  private final LongPredicate isLost;

  /** The CSNs of the lost entries whose verdicts have expired. Loaded at the first use. */
  private @Nullable Map<WriteKey, Long> expiredCsns;

  /** The lost entries of duplicates whose first verdict is unknown. Loaded with those CSNs. */
  private final Set<WriteKey> unverifiableWrites = new HashSet<>();

  FormerExceptions(SetReader set, LongPredicate isLost) {
    this.set = set;
    this.isLost = isLost;
  }

  /**
   * Returns the verdict of {@code write} if that has expired, and a lost entry or the {@link
   * UnpredictedVerdicts} still show it.
   */
  @Nullable Verdict findExpiredVerdict(Write write) {
    expiredCsns = expiredCsns == null ? readExpiredCsns() : expiredCsns;
    Long csn = expiredCsns.get(WriteKey.fromWrite(write));
    ExceptionRecord listed = csn == null ? null : findEntry(csn);
    if (listed != null) {
      return listed.verdict();
    }
    RecordKey key = new UnpredictedVerdicts(set.records().getReplicaSet()).createKey(write);
    return UnpredictedVerdicts.decodeVerdict(write, set.state().readValue(key));
  }

  /**
   * Returns whether {@code write}, whose verdict has expired and is not listed, had committed: its
   * sequence was decided in this history, and nothing contradicts its prediction.
   */
  boolean showsCommit(Write write) {
    return write.getFormatVersion() >= MIN_TRACKED_WRITE_VERSION
        && write.getPredictedOutcome() != Outcome.CONFLICT
        && findExpiredVerdict(write) == null
        && !unverifiableWrites.contains(WriteKey.fromWrite(write))
        && set.readLastSequence(write.getSessionKey()) >= write.getSequence();
  }

  /** Returns the cause {@code verdict_changed} of the entry at {@code csn}, or no bytes. */
  ByteString findChangeCause(long csn) {
    ExceptionRecord listed = Histories.getGeneration(csn) == 0 ? null : findEntry(csn);
    return listed == null
        ? ByteString.EMPTY
        : listed.causes().stream()
            .filter(cause -> "verdict_changed".equals(Values.toJavaMap(cause).get("code")))
            .findFirst()
            .map(ByteString::copyFrom)
            .orElse(ByteString.EMPTY);
  }

  /**
   * Returns whether the write at {@code csn} ran after a revocation or a closing of its version.
   */
  boolean hasCutoffCause(long csn) {
    ExceptionRecord listed = findEntry(csn);
    return listed != null
        && listed.causes().stream()
            .map(cause -> Values.toJavaMap(cause).get("code"))
            .anyMatch(code -> "credential_revoked".equals(code) || "version_closed".equals(code));
  }

  /** Returns the causes of the entry at {@code csn} that a catalog change gave it. */
  List<ByteString> listCutoffCauses(long csn) {
    ExceptionRecord listed = findEntry(csn);
    return listed == null
        ? List.of()
        : listed.causes().stream()
            .filter(cause -> CUTOFF_CODES.contains(Values.toJavaMap(cause).get("code")))
            .map(ByteString::copyFrom)
            .toList();
  }

  boolean hasEntry(long csn) {
    return findEntry(csn) != null;
  }

  private @Nullable ExceptionRecord findEntry(long csn) {
    byte[] stored = set.state().readValue(set.records().createExceptionKey(csn));
    return stored == null ? null : ExceptionRecord.decode(stored);
  }

  private Map<WriteKey, Long> readExpiredCsns() {
    Map<WriteKey, Long> csns = new HashMap<>();
    KeyRange range = KeyRange.ofPrefix(set.records().getExceptionPrefix());
    try (StateCursor cursor = set.state().openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        if (isLost.test(record.version())) {
          ExceptionRecord entry = ExceptionRecord.decode(record.getLiveValue());
          Write write = entry.write();
          if (!entry.showsVerdict()) {
            unverifiableWrites.add(WriteKey.fromWrite(write));
          } else if (set.findVerdict(write.getSessionKey(), write.getSequence()) == null) {
            csns.putIfAbsent(WriteKey.fromWrite(write), SetRecords.getKeyNumber(record.key()));
          }
        }
      }
    }
    return csns;
  }
}
