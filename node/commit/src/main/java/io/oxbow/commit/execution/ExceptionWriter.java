package io.oxbow.commit.execution;

import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionIndex;
import io.oxbow.engine.exception.ExceptionIndex.Listing;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.exception.RetryExecutor;
import io.oxbow.engine.executor.PredictionCauses;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the exceptions of a final or provisional pass, each under the CSN at which it is listed,
 * and their records in the {@link ExceptionIndex}.
 */
final class ExceptionWriter {
  private final CommitState state;
  private final WorkingSet records;
  private final int commandVersion;

  /** By replica set, the last CSN at which a command of version 2 listed a duplicate. */
  private @Nullable Map<String, Long> backdatingCsns;

  ExceptionWriter(CommitState state, WorkingSet records, int commandVersion) {
    this.state = state;
    this.records = records;
    this.commandVersion = commandVersion;
  }

  /**
   * Lists the write once at each replica set that a cause names, and at its own if mispredicted.
   */
  void addExceptions(
      Source source,
      PendingWrite pending,
      Verdict verdict,
      boolean isMispredicted,
      List<ExceptionCause> causes) {
    if (!isMispredicted && causes.isEmpty()) {
      return;
    }
    Map<String, List<byte[]>> reasonsBySet = new LinkedHashMap<>();
    if (isMispredicted) {
      reasonsBySet.put(source.replicaSet(), new ArrayList<>());
    }
    for (ExceptionCause cause : causes) {
      String replicaSet = cause.replicaSet() == null ? source.replicaSet() : cause.replicaSet();
      reasonsBySet.computeIfAbsent(replicaSet, _ -> new ArrayList<>()).add(cause.reason());
    }
    reasonsBySet.forEach(
        (replicaSet, reasons) ->
            pending.session.derivedSlots.add(
                writeEntry(
                    new ExceptionLocation(replicaSet, verdict.csn()),
                    verdict.csn(),
                    new ExceptionRecord(pending.write, verdict, reasons))));
    if (isMispredicted && verdict.outcome() == Outcome.CONFLICT) {
      resolveIfRedundant(source, pending, verdict);
    }
    // What a supervisor did about one verdict does not apply to another.
    if (CommandFeature.EXCEPTION_INDEX.isEnabledIn(commandVersion)
        && pending.isResubmitted
        && (pending.previousVerdict == null
            || !VerdictChanges.isChanged(pending.previousVerdict, verdict))) {
      String id = ExceptionIndex.computeId(pending.write, verdict.outcome());
      reasonsBySet.keySet().forEach(set -> indexPreviousCsn(set, pending, id, verdict.csn()));
      indexEntries(id, reasonsBySet.keySet(), verdict.outcome(), isMispredicted, verdict.csn());
    }
  }

  /** Two supervisors retried one exception at once, and what both were told has happened. */
  private void resolveIfRedundant(Source source, PendingWrite retry, Verdict rejection) {
    Write write = retry.write;
    if (RetryExecutor.isRedundant(write, Objects.requireNonNull(rejection.detail()))) {
      ExceptionResolution resolution =
          ExceptionResolution.create(write, "Another retry had already done this.", null);
      RecordKey key = source.setRecords().createResolutionKey(rejection.csn());
      retry.session.derivedSlots.add(writeRecord(key, rejection.csn(), resolution.encode()));
    }
  }

  /** Lists a write that did not run because its sequence was used, once in each replica set. */
  void addRejectedDuplicate(Source source, PendingWrite duplicate, Verdict rejection) {
    long csn = rejection.csn();
    if (CommandFeature.EXCEPTION_INDEX.isEnabledIn(commandVersion)) {
      String id = ExceptionIndex.computeId(duplicate.write, Outcome.CONFLICT);
      indexPreviousCsn(source.replicaSet(), duplicate, id, csn);
      if (readListing(id).csnsBySet().containsKey(source.replicaSet()) || isRetried(id)) {
        return;
      }
      indexEntries(id, List.of(source.replicaSet()), Outcome.CONFLICT, true, csn);
    }
    writeEntry(
        new ExceptionLocation(source.replicaSet(), csn),
        csn,
        new ExceptionRecord(duplicate.write, rejection, List.of()));
  }

  /**
   * Lists a write whose duplicate at {@code csn} has another prediction than the verdict, since the
   * client may have had only that answer. So is an alternative that the duplicate shows to be
   * unseen. A write is listed for these once in the whole fleet.
   *
   * @param first the write's verdict
   * @param shown that verdict as the duplicate's replica set may see it
   * @return whether there is a new entry at {@code csn}
   */
  boolean addCopyException(
      Catalog catalog,
      Source source,
      PendingWrite duplicate,
      SessionRecord session,
      Verdict first,
      Verdict shown,
      long csn) {
    Write write = duplicate.write;
    ExceptionRecord record = new ExceptionRecord(write, shown, List.of());
    List<String> replicaSets = new ArrayList<>(session.getReplicaSets());
    replicaSets.addFirst(source.replicaSet());
    if (!CommandFeature.EXCEPTION_INDEX.isEnabledIn(commandVersion)) {
      if (!duplicate.isResubmitted
          && write.differsFromPrediction(shown.outcome(), shown.detail())
          && write.differsFromPrediction(first.outcome(), first.detail())
          && !hasEntry(replicaSets.stream(), shown.csn())) {
        writeEntry(new ExceptionLocation(source.replicaSet(), shown.csn()), csn, record);
        writeRecord(source.setRecords().createBackdatedExceptionKey(), csn, new byte[] {1});
      }
      return false;
    }
    // The rule of a first copy, so that the order in which the copies arrive does not matter.
    boolean isMispredicted =
        CommandWriteRunner.isMispredicted(write, first.outcome(), first.detail());
    if (!isMispredicted) {
      ExceptionCause cause = PredictionCauses.findUnseenAlternative(write, first.outcome());
      if (cause == null) {
        return false;
      }
      record = new ExceptionRecord(write, shown, List.of(cause.reason()));
    }
    String id = record.computeId();
    indexPreviousCsn(source.replicaSet(), duplicate, id, csn);
    ExceptionLocation location = new ExceptionLocation(source.replicaSet(), csn);
    boolean isListed =
        hasEntry(replicaSets.stream(), first.csn())
            || readListing(id).isMispredicted()
            || (!isMispredicted && !readListing(id).csnsBySet().isEmpty())
            || isRetried(id)
            // A resubmission has listed the duplicate for its changed verdict.
            || hasRecord(location.createExceptionKey())
            || hasEntry(listBackdatingSets(catalog, first.csn()), first.csn());
    if (!isListed) {
      writeEntry(location, csn, record);
      indexEntries(id, List.of(source.replicaSet()), first.outcome(), true, csn);
    }
    return !isListed;
  }

  /**
   * Puts the exception that a gap lost at {@code formerCsns} on its list again at {@code csn},
   * unless the write's resubmission has. A supervisor's write that names the former one then finds
   * it.
   */
  void restoreException(
      String replicaSet, List<Long> formerCsns, ExceptionRecord record, long csn) {
    String id = record.computeId();
    for (long formerCsn : formerCsns) {
      writeRecord(
          new ExceptionLocation(replicaSet, formerCsn).createFormerCsnKey(),
          csn,
          Values.fromJava(id));
    }
    Listing listing = readListing(id);
    Long listedCsn = listing.csnsBySet().get(replicaSet);
    if (listedCsn != null) {
      amendRejection(new ExceptionLocation(replicaSet, listedCsn), record, csn);
      return;
    }
    long entryCsn = record.verdict().csn();
    if (!hasEntry(Stream.of(replicaSet), entryCsn)) {
      entryCsn = csn;
      writeEntry(new ExceptionLocation(replicaSet, csn), csn, record);
    }
    boolean isMispredicted = listing.isMispredicted() || record.causes().isEmpty();
    indexEntries(
        id, List.of(replicaSet), record.verdict().outcome(), isMispredicted, entryCsn, csn);
  }

  /**
   * A rejection is repeated without an execution, so its entry lacks what only {@code lost} has.
   */
  private void amendRejection(ExceptionLocation location, ExceptionRecord lost, long csn) {
    if (!CommandFeature.AMENDED_REJECTIONS.isEnabledIn(commandVersion)
        || lost.verdict().outcome() != Outcome.CONFLICT) {
      return;
    }
    byte[] value = readRecord(location.createExceptionKey());
    if (value == null) {
      return;
    }
    ExceptionRecord stored = ExceptionRecord.decode(value);
    List<String> storedCodes = stored.causes().stream().map(ExceptionWriter::decodeCode).toList();
    List<byte[]> causes = new ArrayList<>(stored.causes());
    lost.causes().stream()
        .filter(cause -> !storedCodes.contains(decodeCode(cause)))
        .forEach(causes::add);
    boolean gainsDetails =
        stored.verdict().isLostFormOf(lost.verdict())
            && !Verdict.isWithheld(Outcome.CONFLICT, lost.verdict().detail());
    if (gainsDetails || causes.size() > storedCodes.size()) {
      Verdict shown = gainsDetails ? lost.verdict() : stored.verdict();
      writeEntry(location, csn, new ExceptionRecord(stored.write(), shown, causes));
    }
  }

  private static String decodeCode(byte[] cause) {
    return String.valueOf(Values.toJavaMap(cause).get("code"));
  }

  /** Returns the sets in which a command of version 2 may have listed a duplicate under its CSN. */
  private Stream<String> listBackdatingSets(Catalog catalog, long verdictCsn) {
    if (backdatingCsns == null) {
      backdatingCsns = state.readView(view -> readBackdatingCsns(catalog, view));
    }
    return backdatingCsns.entrySet().stream()
        .filter(entry -> entry.getValue() > verdictCsn)
        .map(Map.Entry::getKey);
  }

  private static Map<String, Long> readBackdatingCsns(Catalog catalog, StateView view) {
    Map<String, Long> csnsBySet = new HashMap<>();
    for (SiteRecord site : catalog.getSites()) {
      Effect marker = view.get(ExceptionResolution.createBackdatedKey(site.replicaSet()));
      if (marker != null) {
        csnsBySet.put(site.replicaSet(), marker.version());
      }
    }
    return csnsBySet;
  }

  private void indexPreviousCsn(String replicaSet, PendingWrite pending, String id, long csn) {
    Verdict previous = pending.previousVerdict;
    if (previous != null && previous.contentHash() == pending.contentHash) {
      writeRecord(
          new ExceptionLocation(replicaSet, previous.csn()).createFormerCsnKey(),
          csn,
          Values.fromJava(id));
    }
  }

  private void indexEntries(
      String id,
      Collection<String> replicaSets,
      Outcome outcome,
      boolean isMispredicted,
      long csn) {
    indexEntries(id, replicaSets, outcome, isMispredicted, csn, csn);
  }

  private void indexEntries(
      String id,
      Collection<String> replicaSets,
      Outcome outcome,
      boolean isMispredicted,
      long entryCsn,
      long csn) {
    Map<String, Long> csnsBySet = new HashMap<>(readListing(id).csnsBySet());
    replicaSets.forEach(replicaSet -> csnsBySet.put(replicaSet, entryCsn));
    Listing listing = new Listing(csnsBySet, outcome == Outcome.CONFLICT, isMispredicted);
    writeRecord(ExceptionIndex.createListedKey(id), csn, listing.encode());
  }

  private Listing readListing(String id) {
    return Listing.decode(readRecord(ExceptionIndex.createListedKey(id)));
  }

  private boolean isRetried(String id) {
    return hasRecord(ExceptionIndex.createRetriedKey(id));
  }

  private boolean hasEntry(Stream<String> replicaSets, long csn) {
    return replicaSets.anyMatch(
        replicaSet -> hasRecord(new ExceptionLocation(replicaSet, csn).createExceptionKey()));
  }

  private boolean hasRecord(RecordKey key) {
    return readRecord(key) != null;
  }

  private byte @Nullable [] readRecord(RecordKey key) {
    return records.readNow(records.getTable().getRuleSlot(key));
  }

  private Slot writeEntry(ExceptionLocation location, long version, ExceptionRecord record) {
    return writeRecord(location.createExceptionKey(), version, record.encode());
  }

  private Slot writeRecord(RecordKey key, long version, byte[] value) {
    Slot slot = records.getTable().getRuleSlot(key);
    records.write(slot, version, value);
    return slot;
  }
}
