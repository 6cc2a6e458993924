package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.executor.PredictionCauses;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.replication.CopyPredictions;
import io.oxbow.replication.LaterCopies;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.ScheduledRuns;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.UnpredictedVerdicts;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Writes the verdict runs and exceptions of a final or provisional pass. */
final class VerdictWriter {
  /** Bounds what a look-up of one verdict decodes. */
  private static final int MAX_RUN_VERDICTS = 256;

  private static final int MAX_PRESIZED_BYTES = 64 << 10;

  private final StoredRuns storedRuns;
  private final WorkingSet records;
  private final long timeMillis;
  private final int commandVersion;
  private final ExceptionWriter exceptions;
  private final List<OpenRun> runs = new ArrayList<>();

  /** By version, so that a run which is written again replaces its first form. */
  private final Map<Long, DerivableRun> derivableRuns = new LinkedHashMap<>();

  /** A run without the verdict of any duplicate, so that the command's writes reproduce it. */
  record DerivableRun(Effect record, long firstSequence, long firstCsn) {}

  /** Consecutive verdicts of a session in one replica set; all expired if the builder has none. */
  static final class OpenRun {
    private final Source source;
    private final SessionProgress session;
    private VerdictRun.Builder builder;
    private final long firstSequence;
    private final boolean expired;
    private long lastSequence;
    private long firstCsn;
    private long version;

    /** Whether it has a duplicate's verdict, or one that no section of its replica set logs. */
    private boolean isExplicit;

    /** Whether it has a verdict that is no duplicate's, so that the session names its set. */
    private boolean hasFirstVerdict;

    /** Whether it replaces a stored run, whose key it must keep. */
    private boolean isReplacement;

    private OpenRun(
        Source source, SessionProgress session, long sequence, boolean expired, long timeMillis) {
      this.source = source;
      this.session = session;
      int expectedBytes =
          session.runs.isEmpty()
              ? Math.clamp(session.expectedVerdictBytes, 0, MAX_PRESIZED_BYTES)
              : 0;
      this.builder = new VerdictRun.Builder(sequence, timeMillis, expectedBytes);
      this.firstSequence = sequence;
      this.expired = expired;
    }
  }

  VerdictWriter(
      CommitState state,
      StoredRuns storedRuns,
      WorkingSet records,
      long timeMillis,
      int commandVersion) {
    this.storedRuns = storedRuns;
    this.records = records;
    this.timeMillis = timeMillis;
    this.commandVersion = commandVersion;
    exceptions = new ExceptionWriter(state, records, commandVersion);
  }

  ExceptionWriter getExceptions() {
    return exceptions;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Records the verdict of an executed write. */
  Verdict addVerdict(
      Source source, PendingWrite pending, SessionRecord record, Execution execution, long csn) {
    Verdict verdict = createVerdict(pending, execution, csn);
    appendVerdict(source, pending.session, record, verdict).isExplicit |= pending.isResubmitted;
    pending.verdict = verdict;
    return verdict;
  }

  /** Gives replica sets their copies of a write that has run a scheduled call. */
  void addScheduledRun(
      Catalog catalog, PendingWrite pending, Execution execution, Verdict verdict) {
    if (!CommandFeature.RESUBMISSION_RECORDS.isEnabledIn(commandVersion)
        || !ScheduledCalls.isScheduledRun(pending.write)) {
      return;
    }
    for (ScheduledRuns keeper :
        ScheduledRuns.listKeepers(catalog, pending.write, execution, verdict)) {
      byte[] run = ScheduledRuns.encodeRun(pending.write, verdict);
      pending.session.derivedSlots.add(
          writeRecord(keeper.createKey(verdict.csn()), verdict.csn(), run));
    }
  }

  /** Keeps a write that has run at {@code csn} from counting as a later copy when it returns. */
  void markFirstCopy(Source source, Write write, long csn) {
    RecordKey key = new LaterCopies(source.replicaSet()).createKey(write, csn);
    writeRecord(key, csn, LaterCopies.encodeFirstCopy(timeMillis));
  }

  /** Adds the first verdict of a write to the runs of its session. */
  OpenRun appendVerdict(
      Source source, SessionProgress session, SessionRecord record, Verdict verdict) {
    OpenRun run = extendRun(source, session, verdict.sequence(), verdict, verdict.csn());
    run.builder.addVerdict(verdict);
    if (!run.hasFirstVerdict) {
      run.hasFirstVerdict = true;
      record.addReplicaSet(source.replicaSet());
    }
    return run;
  }

  /** See {@link ExceptionWriter#addExceptions}. */
  void addExceptions(
      Source source,
      PendingWrite pending,
      Verdict verdict,
      boolean isMispredicted,
      List<ExceptionCause> causes) {
    exceptions.addExceptions(source, pending, verdict, isMispredicted, causes);
  }

  /**
   * Makes sure that the replica set of a duplicate holds its first verdict, which it lacks if the
   * scanner made the first attempt at another site.
   */
  void addDuplicate(
      Catalog catalog, Source source, PendingWrite pending, SessionRecord record, long csn) {
    VerdictRun ownRun = findRun(source.replicaSet(), pending);
    Verdict first =
        ownRun == null || ownRun.isExpired()
            ? findFirstVerdict(pending, record)
            : ownRun.findVerdict(pending.sequence);
    if (first != null) {
      // The client may have had the prediction of either copy.
      ResultChange ownChange = ResultChange.compare(pending.write, first.outcome(), first.detail());
      first = first.withChange(ResultChange.selectChanged(ownChange, first.change()));
    }
    Verdict verdict = first;
    if (first != null && first.contentHash() != pending.contentHash) {
      // This write had no effect, so its site must not report the other write's verdict as its own.
      Execution rejection = Verdict.createReuseRejection(pending.sequence, first.csn());
      verdict = createVerdict(pending, rejection, csn);
      exceptions.addRejectedDuplicate(source, pending, verdict);
    } else if (first == null && CommandFeature.CHECKED_DUPLICATES.isEnabledIn(commandVersion)) {
      // A look-up answers "expired", since this may as well be a retry of a committed write.
      Execution unverifiable =
          Execution.createConflict(
              "duplicate_unverifiable",
              "the write did not run: sequence "
                  + pending.sequence
                  + " was already used, and its expired verdict cannot show whether by the same content",
              Map.of());
      exceptions.addRejectedDuplicate(source, pending, createVerdict(pending, unverifiable, csn));
    } else if (first != null
        && ownRun == null
        && CommandFeature.CHECKED_DUPLICATES.isEnabledIn(commandVersion)
        && !(CommandWriteRunner.isAcceptedBy(catalog, pending.write, source.replicaSet())
            && isReadableAtSite(catalog, pending, first))) {
      verdict = first.withholdDetail();
    }
    if (first != null
        && verdict != null
        && verdict.csn() == first.csn()
        && CommandFeature.CHECKED_DUPLICATES.isEnabledIn(commandVersion)) {
      // The set's own run may have a withheld result, which differs from every prediction.
      Verdict complete =
          mayNeedException(pending, verdict) ? findCompleteVerdict(pending, record, first) : null;
      // A resubmission meets the copies in another order, which must not move the exception.
      boolean staysUnlisted =
          pending.wasUnlisted
              && pending.previousVerdict != null
              && !VerdictChanges.isChanged(pending.previousVerdict, complete);
      if (complete != null && !staysUnlisted) {
        var _ =
            exceptions.addCopyException(catalog, source, pending, record, complete, verdict, csn);
      }
      if (complete != null) {
        addCopyPrediction(source, pending, record, complete, csn);
      }
      // The write is listed only once, so this set may have no exception that shows the verdict.
      if (CommandFeature.RESUBMISSION_RECORDS.isEnabledIn(commandVersion)
          && UnpredictedVerdicts.isUnpredicted(pending.write, verdict)) {
        RecordKey key = new UnpredictedVerdicts(source.replicaSet()).createKey(pending.write);
        writeRecord(key, csn, UnpredictedVerdicts.encodeVerdict(verdict));
      }
    }
    // A recovery also meets a write's first copy as a duplicate, if the archive has it too.
    if (CommandFeature.RESUBMISSION_RECORDS.isEnabledIn(commandVersion)
        && ownRun != null
        && first != null
        && (!pending.isResubmitted || pending.isLaterCopy)) {
      RecordKey key = new LaterCopies(source.replicaSet()).createKey(pending.write, first.csn());
      if (records.readNow(records.getTable().getRuleSlot(key)) == null) {
        writeRecord(key, csn, LaterCopies.encodeTime(timeMillis));
      }
    }
    if (ownRun == null) {
      OpenRun run = extendRun(source, pending.session, pending.sequence, verdict, csn);
      run.isExplicit = true;
      if (verdict != null) {
        run.builder.addVerdict(verdict);
      }
    }
  }

  /**
   * Lists {@code first} at {@code csn} if headquarters' {@code duplicate} shows that no worker has
   * seen it. Returns whether it has, and so has used that CSN.
   */
  boolean tryListUnattendedDuplicate(
      Catalog catalog,
      Source source,
      PendingWrite duplicate,
      SessionRecord record,
      Verdict first,
      long csn) {
    return duplicate.write.findExtension(WriteExtension.UNATTENDED) != null
        && exceptions.addCopyException(catalog, source, duplicate, record, first, first, csn);
  }

  /**
   * Stores {@code complete}, which has the details that the history's verdict at its CSN has lost.
   * Returns false if {@code replicaSet} has a copy of that verdict which it cannot replace.
   */
  boolean tryAddDetails(
      String replicaSet, PendingWrite pending, SessionRecord record, Verdict complete, long csn) {
    Source source = new Source(replicaSet, new SetRecords(replicaSet), 0);
    VerdictRun stored = findWholeRun(replicaSet, pending);
    if (stored == null) {
      OpenRun run = extendRun(source, pending.session, pending.sequence, complete, csn);
      run.isExplicit = true;
      run.builder.addVerdict(complete);
    } else if (!CommandFeature.AMENDED_REJECTIONS.isEnabledIn(commandVersion)
        || !tryReplaceVerdict(source, pending.session, stored, complete, csn)) {
      return false;
    }
    record.addReplicaSet(replicaSet);
    pending.session.lastCsn = csn;
    return true;
  }

  /** Writes {@code stored} again, with {@code complete} in place of its form without details. */
  private boolean tryReplaceVerdict(
      Source source, SessionProgress session, VerdictRun stored, Verdict complete, long csn) {
    Verdict replaced = stored.findVerdict(complete.sequence());
    if (replaced == null || !replaced.isLostFormOf(complete)) {
      return false;
    }
    OpenRun run = findOpenRun(source.replicaSet(), session, complete.sequence());
    if (run == null) {
      run = new OpenRun(source, session, stored.firstSequence(), false, timeMillis);
      run.lastSequence = stored.lastSequence();
      run.isReplacement = true;
      session.runs.addFirst(run);
    } else {
      derivableRuns.remove(run.version);
    }
    run.builder = new VerdictRun.Builder(stored.firstSequence(), stored.commitTimeMillis());
    for (Verdict verdict : stored.verdicts()) {
      run.builder.addVerdict(
          verdict.sequence() == complete.sequence()
              ? complete.withChange(verdict.change())
              : verdict);
    }
    run.isExplicit = true;
    run.version = csn;
    if (!runs.contains(run)) {
      runs.add(run);
    }
    session.storedRun = null;
    return true;
  }

  /** Adds the duplicate's prediction to the stored verdicts that report no change. */
  private void addCopyPrediction(
      Source source, PendingWrite duplicate, SessionRecord record, Verdict first, long csn) {
    ResultChange change =
        ResultChange.compareCopy(duplicate.write, first.outcome(), first.detail());
    if (!change.isChanged()) {
      return;
    }
    Set<String> replicaSets = new TreeSet<>(record.getReplicaSets());
    replicaSets.add(source.replicaSet());
    for (String replicaSet : replicaSets) {
      Verdict stored = findVerdict(replicaSet, duplicate);
      if (stored != null
          && stored.csn() == first.csn()
          && ResultChange.NONE.equals(stored.change())) {
        // The prediction may show partitions that another replica set must not read.
        ResultChange shown =
            replicaSet.equals(source.replicaSet()) ? change : change.withholdResult();
        writeRecord(
            new CopyPredictions(replicaSet).createKey(first.csn()),
            csn,
            CopyPredictions.encodeChange(timeMillis, shown));
      }
    }
  }

  /** Returns the verdict in {@code replicaSet}, with the outcome of its {@link CopyPredictions}. */
  private @Nullable Verdict findVerdict(String replicaSet, PendingWrite pending) {
    VerdictRun run = findRun(replicaSet, pending);
    Verdict verdict = run == null ? null : run.findVerdict(pending.sequence);
    if (verdict == null || !ResultChange.NONE.equals(verdict.change())) {
      return verdict;
    }
    RecordKey key = new CopyPredictions(replicaSet).createKey(verdict.csn());
    byte[] stored = records.readNow(records.getTable().getRuleSlot(key));
    return stored == null
        ? verdict
        : verdict.withChange(CopyPredictions.decodeChange(stored).withholdResult());
  }

  private static boolean mayNeedException(PendingWrite pending, Verdict verdict) {
    return CommandWriteRunner.isMispredicted(pending.write, verdict.outcome(), verdict.detail())
        || PredictionCauses.findUnseenAlternative(pending.write, verdict.outcome()) != null;
  }

  /** Returns the first verdict, or {@code copy} of it once that has expired. */
  private @Nullable Verdict findCompleteVerdict(
      PendingWrite pending, SessionRecord record, Verdict copy) {
    Verdict first = findFirstVerdict(pending, record);
    return first == null && CommandFeature.COPIED_VERDICT_LISTING.isEnabledIn(commandVersion)
        ? copy
        : first;
  }

  /** Returns the verdict of the write that first used the sequence, or null if it has expired. */
  @Nullable Verdict findFirstVerdict(PendingWrite pending, SessionRecord record) {
    Verdict first = null;
    for (String replicaSet : record.getReplicaSets()) {
      Verdict verdict = findVerdict(replicaSet, pending);
      if (verdict != null) {
        first = Verdict.selectEarlier(first, verdict);
      }
    }
    return first;
  }

  /** Writes the runs that have begun since the last call. */
  void finishRuns() {
    for (OpenRun run : runs) {
      RecordKey key =
          run.source.setRecords().createVerdictRunKey(run.session.key, run.lastSequence);
      byte[] value = run.builder.build();
      var _ = writeRecord(key, run.version, value);
      if (!run.isExplicit) {
        derivableRuns.put(
            run.version,
            new DerivableRun(new Effect(key, run.version, value), run.firstSequence, run.firstCsn));
      }
    }
    runs.clear();
  }

  Collection<DerivableRun> getDerivableRuns() {
    return derivableRuns.values();
  }

  /** Judges by the rights that the duplicate's site had when it accepted the duplicate. */
  private static boolean isReadableAtSite(Catalog catalog, PendingWrite duplicate, Verdict first) {
    SiteRecord site = catalog.getAcceptingOrRetiredSite(duplicate.write);
    return site == null
        || first.showsOnly(site.withRightsRemovedAfter(duplicate.write.getAcceptedCsn())::canRead);
  }

  private Verdict createVerdict(PendingWrite pending, Execution execution, long csn) {
    // Any other execution is a rejection by the session's rules, which read no partition.
    List<String> partitions = execution.equals(pending.execution) ? pending.partitions : List.of();
    return new Verdict(
        pending.sequence,
        csn,
        execution.getOutcome(),
        execution.getDetail(),
        pending.contentHash,
        CommandFeature.VERDICT_PARTITIONS.isEnabledIn(commandVersion) ? partitions : null,
        pending.findChange(execution));
  }

  /** Returns the run for {@code verdict}, which is null if it has expired. */
  private OpenRun extendRun(
      Source source, SessionProgress session, long sequence, @Nullable Verdict verdict, long csn) {
    boolean expired = verdict == null;
    List<OpenRun> sessionRuns = session.runs;
    OpenRun run = sessionRuns.isEmpty() ? null : sessionRuns.getLast();
    if (run == null
        || run.isReplacement
        || run.lastSequence + 1 != sequence
        || run.expired != expired
        || (verdict != null && !run.builder.canAddVerdict(verdict))
        || sequence - run.firstSequence >= MAX_RUN_VERDICTS
        || !run.source.replicaSet().equals(source.replicaSet())) {
      run = new OpenRun(source, session, sequence, expired, timeMillis);
      run.firstCsn = csn;
      sessionRuns.add(run);
      runs.add(run);
    }
    run.lastSequence = sequence;
    run.version = csn;
    return run;
  }

  /** Like {@link #findRun}, but with all verdicts of the run, which its replacement must keep. */
  private @Nullable VerdictRun findWholeRun(String replicaSet, PendingWrite pending) {
    OpenRun open = findOpenRun(replicaSet, pending.session, pending.sequence);
    return open == null
        ? storedRuns.readWholeRun(replicaSet, pending.session.key, pending.sequence)
        : VerdictRun.decode(open.lastSequence, open.builder.build());
  }

  /**
   * Returns the run of {@code replicaSet} that holds the write's sequence, in this command too. It
   * may lack the other sequences, and members may differ in which ones.
   */
  @Nullable VerdictRun findRun(String replicaSet, PendingWrite pending) {
    SessionProgress session = pending.session;
    long sequence = pending.sequence;
    VerdictRun known = session.storedRun;
    if (known != null
        && session.storedRunSet.equals(replicaSet)
        && known.firstSequence() <= sequence
        && sequence <= known.lastSequence()) {
      return known;
    }
    OpenRun open = findOpenRun(replicaSet, session, sequence);
    VerdictRun found =
        open == null
            ? storedRuns.findRun(replicaSet, session.key, sequence)
            : VerdictRun.decode(open.lastSequence, open.builder.build());
    if (found != null) {
      session.storedRun = found;
      session.storedRunSet = replicaSet;
    }
    return found;
  }

  private static @Nullable OpenRun findOpenRun(
      String replicaSet, SessionProgress session, long sequence) {
    for (OpenRun run : session.runs.reversed()) {
      if (run.firstSequence <= sequence
          && sequence <= run.lastSequence
          && run.source.replicaSet().equals(replicaSet)) {
        return run;
      }
    }
    return null;
  }

  private Slot writeRecord(RecordKey key, long version, byte[] value) {
    Slot slot = records.getTable().getRuleSlot(key);
    records.write(slot, version, value);
    return slot;
  }
}
