package io.oxbow.commit.admission;

import io.oxbow.commit.admission.RunExpiry.Cutoff;
import io.oxbow.commit.admission.RunExpiry.RunHeader;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoreClock;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.CopyPredictions;
import io.oxbow.replication.LaterCopies;
import io.oxbow.replication.LegacyRecoveryNotes;
import io.oxbow.replication.ScheduledRuns;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Environment;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expires resolved exceptions, verdicts and the claims of imports. The leader walks the replica
 * sets in bounded steps, also those whose sites have all been removed, and proposes what expires as
 * a command, so every member expires the same runs at the same CSN. A step reads only the oldest
 * runs of each session. Owned by the main loop; the steps run on a reader.
 *
 * <p>Expiry cannot be undone, so two independent measures must both show a verdict's age: the wall
 * clock against the commit time, and the {@link StoreClock} against the store's samples.
 */
public final class VerdictExpiry {
  private static final String SET_PARTITION_PREFIX = Catalog.getSetPartition("");

  private static final int MAX_RESOLUTION_PAYLOAD_BYTES = 256 << 10;

  /** Each member reads the exceptions that a step expires. */
  private static final int MAX_EXCEPTION_BYTES = 4 << 20;

  /** Names are ASCII, so they sort below U+007F. */
  private static final KeyRange ALL_SETS =
      new KeyRange(
          KeyRange.ofPartition(SET_PARTITION_PREFIX).startKey(),
          KeyRange.ofPartition(SET_PARTITION_PREFIX + '\u007f').startKey());

  private final Environment environment;
  private final RetentionSettings settings;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final StoreClock storeClock;
  private final LockedRetrySweep lockedRetries =
      new LockedRetrySweep(run -> RunHeader.decode(run).commitTimeMillis());
  private String replicaSet = Catalog.HEADQUARTERS;
  private @Nullable RecordKey lastKey;

  /** The replacements that a step found, and where the next one resumes; null in the next set. */
  private record Step(byte[] payload, @Nullable RecordKey lastKey) {}

  public VerdictExpiry(
      Environment environment,
      RetentionSettings settings,
      CommitState state,
      Executor readers,
      Admission admission) {
    this.environment = environment;
    this.settings = settings;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
    this.storeClock = state.useStore(store -> new StoreClock(environment.getClock(), store));
  }

  public void start() {
    scheduleStep(false);
  }

  private void scheduleStep(boolean hasMore) {
    environment.getMainLoop().schedule(settings.getSweepDelayMillis(hasMore), this::startStep);
  }

  private void startStep() {
    // A resubmitted write may still need a verdict or an exception that has since become old.
    if (!admission.isLeader() || state.getApplied().catalog().getRestores().awaitsAuthorization()) {
      scheduleStep(false);
      return;
    }
    // A step would find the same records again, and its duplicates would delay all commands.
    if (admission.hasPendingExpiry()) {
      scheduleStep(true);
      return;
    }
    String currentSet = replicaSet;
    SetRecords set = new SetRecords(replicaSet);
    RecordKey afterKey = lastKey;
    long heldCsn = admission.getReports().getHeldCsn(state.getApplied().catalog(), replicaSet);
    readers.execute(
        () -> {
          Step step =
              state.readUnresolvedView(view -> findExpiredRecords(view, set, afterKey, heldCsn));
          String nextSet = step.lastKey() == null ? findNextSet(currentSet) : currentSet;
          environment.getMainLoop().execute(() -> finishStep(step, nextSet));
        });
  }

  private void finishStep(Step step, String nextSet) {
    boolean hasExpiredRecords = step.payload().length > 0;
    if (hasExpiredRecords) {
      admission.submitExpiry(step.payload());
    }
    lastKey = step.lastKey();
    replicaSet = nextSet;
    scheduleStep(hasExpiredRecords);
  }

  /** Returns the next set in rotation. The catalog forgets a removed set; its records remain. */
  private String findNextSet(String currentSet) {
    NavigableSet<String> sets = new TreeSet<>();
    sets.add(Catalog.HEADQUARTERS);
    state.getApplied().catalog().getSites().forEach(site -> sets.add(site.replicaSet()));
    String first = findStoredSet(ALL_SETS.startKey());
    String following =
        findStoredSet(KeyRange.ofPartition(Catalog.getSetPartition(currentSet)).endKey());
    Stream.of(first, following).filter(Objects::nonNull).forEach(sets::add);
    String next = sets.higher(currentSet);
    return next == null ? sets.first() : next;
  }

  /** Returns the first set with a flushed record at or after {@code startKey}. */
  private @Nullable String findStoredSet(byte[] startKey) {
    return state.<@Nullable String>useStore(
        store -> {
          try (StateView view = store.openView();
              StateCursor cursor =
                  view.openCursor(
                      new KeyRange(startKey, ALL_SETS.endKey()), StateCursor.Direction.ASCENDING)) {
            Effect record = cursor.readNext();
            return record == null
                ? null
                : record.key().getPartition().substring(SET_PARTITION_PREFIX.length());
          }
        });
  }

  /** Sweeps a set's retries of release 0.2.0, its resolutions, and then its runs. */
  private Step findExpiredRecords(
      StateView view, SetRecords set, @Nullable RecordKey afterKey, long heldCsn) {
    ByteWriter payload = new ByteWriter(256);
    if (afterKey == null) {
      lockedRetries.appendRetries(view, state.getApplied().catalog(), set, payload);
      if (set.getReplicaSet().equals(Catalog.HEADQUARTERS)) {
        expireImportClaims(view, payload);
      }
    }
    if (afterKey != null && !afterKey.startsWith(set.getResolutionPrefix())) {
      return findExpiredRuns(view, set, afterKey, heldCsn, payload);
    }
    Cutoff cutoff = computeCutoff(settings.resolvedExceptionMillis(), Long.MAX_VALUE);
    KeyRange range = KeyRange.ofPrefix(set.getResolutionPrefix());
    try (StateCursor cursor =
        view.openCursor(
            afterKey == null ? range : range.startAfter(afterKey),
            StateCursor.Direction.ASCENDING)) {
      int budget = settings.sweepRecordCount();
      long exceptionBytes = 0;
      for (Effect record; (record = cursor.readNext()) != null; ) {
        byte[] value = record.value();
        if (value != null
            && record.version() <= cutoff.version()
            && ExceptionResolution.decode(value).timeMillis() <= cutoff.commitTimeMillis()) {
          payload.writeBytes(record.key().getEncoded());
          payload.writeBytes(value);
          byte[] exception =
              view.readValue(SetRecords.toExceptionLocation(record.key()).createExceptionKey());
          exceptionBytes += exception == null ? 0 : exception.length;
        }
        if (--budget == 0
            || exceptionBytes >= MAX_EXCEPTION_BYTES
            || payload.getLength() >= MAX_RESOLUTION_PAYLOAD_BYTES) {
          return new Step(payload.toByteArray(), record.key());
        }
      }
    }
    return findExpiredRuns(view, set, null, heldCsn, payload);
  }

  private void expireImportClaims(StateView view, ByteWriter payload) {
    long oldCsn = computeCutoff(ImportLedger.RETENTION.toMillis(), Long.MAX_VALUE).version();
    byte[] liveIndex =
        ImportLedger.advanceLiveIndex(
            view.readValue(ImportLedger.LIVE_INDEX_KEY),
            key -> {
              Effect claim = view.get(key);
              return claim != null && !claim.isDeletion() && claim.version() <= oldCsn;
            },
            settings.sweepRecordCount());
    if (liveIndex != null) {
      payload.writeBytes(ImportLedger.LIVE_INDEX_KEY.getEncoded());
      payload.writeBytes(liveIndex);
    }
  }

  private Step findExpiredRuns(
      StateView view,
      SetRecords set,
      @Nullable RecordKey afterKey,
      long heldCsn,
      ByteWriter payload) {
    Cutoff anyCutoff = computeCutoff(settings.verdictMillis(), heldCsn);
    Cutoff acknowledgedCutoff = computeCutoff(settings.acknowledgedVerdictMillis(), heldCsn);
    if (afterKey == null || !afterKey.startsWith(set.getVerdictPrefix())) {
      RecordKey runs = new ScheduledRuns(set.getReplicaSet()).getPrefix();
      RecordKey copies = new LaterCopies(set.getReplicaSet()).getPrefix();
      RecordKey listings = new LegacyRecoveryNotes(set.getReplicaSet()).getListingPrefix();
      RecordKey predictions = new CopyPredictions(set.getReplicaSet()).getPrefix();
      if (addOldestRecords(view, predictions, CopyPredictions::decodeTime, anyCutoff, payload)
          || addOldestRecords(view, runs, ScheduledRuns::decodeTime, acknowledgedCutoff, payload)
          || addOldestRecords(view, copies, LaterCopies::decodeTime, acknowledgedCutoff, payload)
          || addOldestRecords(
              view, listings, LegacyRecoveryNotes::decodeTime, acknowledgedCutoff, payload)) {
        return new Step(payload.toByteArray(), runs);
      }
    }
    RecordKey position =
        new RunExpiry(
                view, state.getApplied().catalog(), set, anyCutoff, acknowledgedCutoff, payload)
            .findExpiredRuns(afterKey, settings.sweepRecordCount());
    return new Step(payload.toByteArray(), position);
  }

  /** Adds expired records that only a resubmission reads. Returns true if more may follow. */
  private boolean addOldestRecords(
      StateView view,
      RecordKey prefix,
      ToLongFunction<byte[]> decodeTime,
      Cutoff cutoff,
      ByteWriter payload) {
    int budget = settings.sweepRecordCount();
    try (StateCursor cursor =
        view.openCursor(KeyRange.ofPrefix(prefix), StateCursor.Direction.ASCENDING)) {
      for (Effect record; budget > 0 && (record = cursor.readNextLive()) != null; budget--) {
        if (record.version() > cutoff.version()
            || decodeTime.applyAsLong(record.getLiveValue()) > cutoff.commitTimeMillis()) {
          break;
        }
        payload.writeBytes(record.key().getEncoded());
        payload.writeBytes(new byte[0]);
      }
    }
    return budget == 0;
  }

  private Cutoff computeCutoff(long ageMillis, long heldCsn) {
    long oldCsn =
        state.useStore(
            store ->
                StoreMetadata.decode(store.getMetadata())
                    .findCsnOlderThan(storeClock.getMillis(store), ageMillis));
    return new Cutoff(
        ageMillis,
        environment.getClock().getWallClockMillis() - ageMillis,
        Math.min(oldCsn, heldCsn));
  }
}
