package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.analysis.ArgumentPartitions;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.replication.Dependencies;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.replication.SetRecords;
import io.oxbow.service.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that one command touches, and the rules on their records: gaps, skips, dependencies
 * and marks. Owned by the thread that owns the command's {@link WorkingSet}.
 */
final class CommandSessions {
  private final CommitState state;
  private final WorkingSet records;

  /** An older command must store what it did at the members that have flushed it. */
  private final int commandVersion;

  private final Map<SessionKey, SessionProgress> sessions;
  private final List<SessionProgress> readSessions = new ArrayList<>();

  CommandSessions(
      CommitState state, WorkingSet records, int commandVersion, int expectedSessionCount) {
    sessions = HashMap.newHashMap(expectedSessionCount);
    this.commandVersion = commandVersion;
    this.state = state;
    this.records = records;
  }

  int getCommandVersion() {
    return commandVersion;
  }

  SessionProgress getSession(SessionKey key) {
    SessionProgress session = sessions.get(key);
    if (session == null) {
      session =
          new SessionProgress(key, records.getTable().getRuleSlot(SessionRecord.createKey(key)));
      sessions.put(key, session);
    }
    return session;
  }

  /** Adds the slots of the sessions so far to {@code slots}. */
  void collectSlots(List<Slot> slots) {
    for (SessionProgress session : sessions.values()) {
      slots.add(session.slot);
    }
  }

  SessionRecord getRecord(SessionProgress session) {
    SessionRecord record = session.record;
    if (record == null) {
      record =
          SessionRecord.readRecord(
              session.key,
              records.read(session.slot),
              key -> records.read(records.getTable().getRuleSlot(key)));
      session.record = record;
      readSessions.add(session);
    }
    return record;
  }

  /**
   * Refuses a write whose predecessor has not run. Uploads need no check: their order is causal.
   */
  @Nullable Refusal checkPredecessor(PendingWrite pending) {
    WriteLink link = pending.link;
    if (link == null) {
      long nextSequence = getRecord(pending.session).getHighWaterMark() + 1;
      return pending.sequence > nextSequence
          ? Refusal.createSequenceGap(pending.sequence, nextSequence)
          : null;
    }
    WriteId previous = link.previous();
    return previous == null
            || getRecord(getNamedSession(pending, previous)).isDecided(previous.sequence())
        ? null
        : Refusal.createLinkGap(previous);
  }

  /** Returns whether the write before {@code pending} has neither run nor been skipped by it. */
  boolean lacksPredecessor(PendingWrite pending) {
    WriteLink link = pending.link;
    WriteId previous = link == null ? null : link.previous();
    if (previous != null) {
      return !getRecord(getNamedSession(pending, previous)).isDecided(previous.sequence());
    }
    // A node removes the predecessor from a link once the client has its verdict.
    return (link == null || link.skipped().isEmpty())
        && !getRecord(pending.session).isDecided(pending.sequence - 1);
  }

  /** Returns the write's rejection if a write that it requires is not known to have committed. */
  @Nullable Execution checkDependencies(PendingWrite pending) {
    for (long required : pending.requires) {
      Execution rejection = checkDependency(pending, getRecord(pending.session), null, required);
      if (rejection != null) {
        return rejection;
      }
    }
    for (int index = 0; index < pending.requiredIds.size(); index++) {
      WriteId id = pending.requiredIds.get(index);
      Execution rejection =
          checkDependency(
              pending, getRecord(getNamedSession(pending, id)), id.session(), id.sequence());
      if (rejection != null) {
        return rejection;
      }
    }
    return null;
  }

  void recordVerdict(PendingWrite pending, Execution execution, long csn) {
    if (pending.link != null) {
      for (WriteId skipped : pending.link.skipped()) {
        SessionProgress session = getNamedSession(pending, skipped);
        getRecord(session).skipThrough(skipped.sequence());
        session.lastCsn = csn;
      }
    }
    recordOutcome(
        pending.session,
        pending.sequence,
        pending.acknowledgedSequence,
        execution.getOutcome(),
        csn);
  }

  void recordOutcome(
      SessionProgress session,
      long sequence,
      long acknowledgedSequence,
      Outcome outcome,
      long csn) {
    getRecord(session).recordVerdict(sequence, acknowledgedSequence, outcome == Outcome.CONFLICT);
    session.lastCsn = csn;
  }

  /**
   * Notes the partitions in which a copy of {@code write} could have effects at any site, also at
   * one that gets them later.
   *
   * @param used the partitions that the write has used; null or empty if it has not run
   */
  void markPartitions(PendingWrite write, @Nullable List<String> used, Catalog catalog) {
    if (CommandFeature.USED_PARTITION_MARKS.isEnabledIn(commandVersion)) {
      write.session.addPartitionsToMark(
          used == null || used.isEmpty() ? listPossiblePartitions(write.write, catalog) : used);
    }
  }

  /** A command of version 2 marks only a changed partition that another replica set uses. */
  void markSharedPartitions(
      SessionProgress session, Execution execution, Catalog catalog, String replicaSet) {
    for (int index = 0; commandVersion == 2 && index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      if (state.getSessionMarks(catalog).needsMark(key, replicaSet)) {
        session.addPartitionsToMark(List.of(key.getPartition()));
      }
    }
  }

  private static List<String> listPossiblePartitions(Write write, Catalog catalog) {
    if (!write.mayChangeRecords()) {
      return List.of();
    }
    List<String> named = ArgumentPartitions.listPartitions(catalog, write);
    if (named != null) {
      return named.stream().filter(catalog::hasPartition).toList();
    }
    SiteRecord site = catalog.getAcceptingSite(write);
    return site == null ? List.of() : site.writablePartitions().getNames();
  }

  /** Deletes a session's marks if the expired run with {@code runKey} had its last verdict. */
  void expireMarks(RecordKey runKey, long csn) {
    SessionKey key = SetRecords.getKeySession(runKey);
    SessionRecord record = getRecord(getSession(key));
    if (record.getLastDecidedSequence() == SetRecords.getKeyNumber(runKey)) {
      for (String partition : record.getMarkedPartitions()) {
        records.write(
            records.getTable().getRuleSlot(SessionMarks.createKey(partition, key)), csn, null);
      }
    }
  }

  /**
   * Moves the session of the deleted run {@code runKey} into the page of the run's set. If that set
   * had its only verdict, the session's own record moves into a page too.
   */
  void expireOneWriteSession(RecordKey runKey, long csn) {
    SessionProgress session = getSession(SetRecords.getKeySession(runKey));
    SessionRecord record = getRecord(session);
    expireMarks(runKey, csn);
    addToPage(new OneWriteSessions(runKey.getPartition()), session.key, false, csn);
    boolean hasOnlyThatVerdict =
        record.getHighWaterMark() == 1
            && record.isDecided(1)
            && record.getReplicaSets().stream()
                .map(Catalog::getSetPartition)
                .toList()
                .equals(List.of(runKey.getPartition()));
    if (hasOnlyThatVerdict) {
      addToPage(SessionRecord.EXPIRED_SESSIONS, session.key, record.isRejected(1), csn);
      records.write(session.slot, csn, null);
    }
  }

  private void addToPage(OneWriteSessions pages, SessionKey session, boolean isRejected, long csn) {
    Slot slot = records.getTable().getRuleSlot(pages.createPageKey(session));
    records.write(
        slot, csn, OneWriteSessions.addSession(records.readNow(slot), session, isRejected));
  }

  /** Writes the changed records and marks, and prepares for the next pass. */
  void finishPass() {
    for (SessionProgress session : readSessions) {
      if (session.lastCsn != 0) {
        writeSession(session, getRecord(session));
      }
    }
    forgetRecords();
  }

  private void forgetRecords() {
    for (SessionProgress session : readSessions) {
      session.record = null;
      session.lastCsn = 0;
      session.partitionsToMark.clear();
    }
    readSessions.clear();
  }

  /** Forgets what a pass with verdicts has done, whether or not it finished. */
  void resetFinalPass() {
    forgetRecords();
    sessions.values().forEach(SessionProgress::clearVerdicts);
  }

  /** Undoes what a finished pass wrote for {@code session}, except for its writes' effects. */
  void revertSession(SessionProgress session) {
    records.revertSlot(session.slot);
    session.derivedSlots.forEach(records::revertSlot);
    session.clearVerdicts();
  }

  private void writeSession(SessionProgress session, SessionRecord record) {
    for (String partition : session.partitionsToMark) {
      record.addMarkedPartition(partition);
      Slot mark = records.getTable().getRuleSlot(SessionMarks.createKey(partition, session.key));
      session.derivedSlots.add(mark);
      records.write(
          mark, session.lastCsn, SessionMarks.encodeSequence(record.getLastDecidedSequence()));
    }
    records.write(session.slot, session.lastCsn, record.encode());
  }

  private SessionProgress getNamedSession(PendingWrite pending, WriteId id) {
    SessionProgress session = getSession(pending.session.key.withSession(id.session()));
    records.getBudget().chargeAccess(session.slot.key.getEncoded());
    if (!session.equals(pending.session)) {
      session.hasExternalDependency = true;
      pending.session.hasExternalDependency = true;
    }
    return session;
  }

  private static @Nullable Execution checkDependency(
      PendingWrite write, SessionRecord record, @Nullable String session, long sequence) {
    if (!record.hasOutcome(sequence)) {
      // A late report finds its session far ahead. The write's former commit shows the outcome.
      boolean hadCommitted = write.rerun != null;
      return hadCommitted && record.isDecided(sequence)
          ? null
          : Dependencies.createUnknown(session, sequence);
    }
    return record.isRejected(sequence) ? Dependencies.createRejection(session, sequence) : null;
  }
}
