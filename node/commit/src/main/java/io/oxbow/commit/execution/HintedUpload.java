package io.oxbow.commit.execution;

import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.DecodedSection.Source;
import io.oxbow.commit.execution.records.HintedKeys;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A block that runs from its hint, without being decompressed. Writes that share a key form a
 * <em>component</em>. A component whose keys have the expected values before the block is
 * <em>installed</em>: its writes get their hinted verdicts in order, and its net effects are
 * written when the block ends. Any other component is <em>discarded</em>. Its writes, and those in
 * no component, take the ordinary path of {@link CommandPass} in their positions.
 *
 * <p>That equals serial execution as long as no such write touches a key of an installed component.
 * One that does discards the component, and restarts the pass if the component has begun. A block
 * that would not simply give each write one CSN under the hint's catalog <em>disables</em> its
 * hint, and the pass restarts with the decoded block. It has the owner of its command.
 */
final class HintedUpload implements DecodedSection {
  /** The timestamps of one origin's first and last entries in the block. */
  record OriginRange(long originId, long firstTimestamp, long lastTimestamp) {}

  /** Consecutive writes of one session that a provisional pass has installed. */
  final class InstalledWrites implements DecisionRecorder.Decision {
    private final int firstIndex;
    private int lastIndex;

    private InstalledWrites(int firstIndex) {
      this.firstIndex = firstIndex;
    }

    /** Records their verdicts again, or returns false if one's dependency is now rejected. */
    boolean recordVerdicts(DecisionRecorder recorder, SessionRecord record) {
      for (int index = firstIndex; index <= lastIndex; index++) {
        if (writes.hasSameSession(index, firstIndex) && isInstalled(index)) {
          if (!writes.followsSession(index, record)) {
            return false;
          }
          writes.recordVerdict(index, source, recorder, getCsn(index));
        }
      }
      return true;
    }

    private HintedUpload getUpload() {
      return HintedUpload.this;
    }
  }

  final Source source;
  final HintedWrites writes;
  final String preparerName;
  final boolean isAudited;
  private final Catalog catalog;
  private final VersionVector base;
  private final OriginRange[] origins;
  private final long maxChargeBytes;
  private final WorkingSet records;
  private final CommandWriteRunner runner;
  private final HintedKeys keys;
  private final HintValidator validator;
  private final PreparedExecutions executions;
  private boolean isDisabled;

  /** The remaining fields belong to the latest pass. This one is by component. */
  private final boolean[] hasBegun;

  private long firstCsn;
  private int installedWriteCount;
  private boolean isComplete;

  /** Decodes {@code hint}, which is that of {@code section}. */
  HintedUpload(
      Command.Section section,
      LoadedHint hint,
      WorkingSet records,
      CommandWriteRunner runner,
      CommandSessions sessions,
      Function<Write, PendingWrite> prepare) {
    this.source = Source.fromSection(section);
    preparerName = hint.preparerName();
    isAudited = hint.isAudited();
    this.catalog = hint.catalog();
    this.records = records;
    this.runner = runner;
    ByteReader input = hint.input();
    base = Vectors.readVector(input);
    origins = readOrigins(input);
    maxChargeBytes = input.readVarint();
    keys = new HintedKeys(input);
    records.addHintedKeys(keys);
    hasBegun = new boolean[keys.getComponentCount()];
    validator = new HintValidator(records, keys, hint);
    executions = new PreparedExecutions(hint, keys.getCount(), records, runner);
    writes = new HintedWrites(input, section, keys, executions, sessions, prepare);
    if (isAudited) {
      records.getTable().createHintedSlots();
    }
  }

  static OriginRange[] readOrigins(ByteReader input) {
    OriginRange[] origins = new OriginRange[input.readLength()];
    Arrays.setAll(
        origins, _ -> new OriginRange(input.readLong(), input.readVarint(), input.readVarint()));
    return origins;
  }

  /** Adds the slots whose bases this member must read itself, since no second member has. */
  void collectUnconfirmedSlots(List<Slot> slots) {
    validator.collectUnconfirmedSlots(slots);
    executions.collectUnconfirmedSlots(slots);
  }

  /** Returns a key whose base contradicts this member's record, after the command's last pass. */
  @Nullable RecordKey findContradictedKey() {
    RecordKey key = validator.findContradictedKey();
    return key == null ? executions.findContradictedKey() : key;
  }

  /** An audit speculates on the decoded block, so that its second final pass need not execute. */
  boolean isUsable() {
    return !isDisabled && (!isAudited || !records.isSpeculating());
  }

  void disable() {
    isDisabled = true;
  }

  /** Forgets the previous pass. The next may not reach this block. */
  void startPass() {
    installedWriteCount = 0;
    isComplete = false;
    Arrays.fill(hasBegun, false);
  }

  int getInstalledWriteCount() {
    return installedWriteCount;
  }

  /** Returns whether the latest pass gave every write its turn. A final pass gives all or none. */
  boolean isComplete() {
    return isComplete;
  }

  boolean isInstalled(int writeIndex) {
    int component = writes.getComponent(writeIndex);
    return component != ConflictComponents.NONE && !keys.isDiscarded(component);
  }

  long getCsn(int writeIndex) {
    return firstCsn + writeIndex;
  }

  void addToMetrics(ExecutionMetrics metrics) {
    metrics.hintedReads().add(validator.getSavedReadCount());
    metrics.hintedExecutions().add(executions.getExecutionCount());
    metrics.decodedBlocks().add(isDisabled || writes.hasDecodedBlock() ? 1 : 0);
  }

  /** Runs the block in {@code pass}, or throws {@link PassRestart}. */
  Status runSection(CommandPass pass) {
    Status refusal = pass.checkBase(source, base);
    if (refusal != null) {
      return refusal;
    }
    requireHintCatalog(pass);
    for (OriginRange origin : origins) {
      if (origin.firstTimestamp() <= pass.readTimestamp(source, origin.originId())) {
        throw disableForRestart();
      }
    }
    validator.discardChangedComponents();
    firstCsn = pass.getCsn() + 1;
    for (int index = 0; index < writes.getCount(); index++) {
      if (pass.isBudgetExhausted(source.replicaSet())) {
        if (records.isSpeculating() && records.getBudget().isExhausted()) {
          // The final pass has a larger budget.
          return Status.INTERRUPTED;
        }
        throw disableForRestart();
      }
      if (!(isInstalled(index) && tryInstallWrite(pass, index))) {
        runWrite(pass, writes.getPending(index));
      }
    }
    finishBlock(pass);
    return Status.COMPLETED;
  }

  /**
   * Returns whether a final pass would install what a provisional pass has, and charges for that.
   */
  boolean confirmInstallation() {
    if (isDisabled) {
      return true;
    }
    records.getBudget().chargeBytes(maxChargeBytes);
    return validator.confirmComponents();
  }

  private boolean tryInstallWrite(CommandPass pass, int index) {
    DecisionRecorder recorder = pass.getRecorder();
    SessionProgress session = writes.getSession(index);
    // A pass without verdicts may lack the session's earlier writes.
    if (recorder.hasVerdicts()
        && !writes.followsSession(index, pass.getSessions().getRecord(session))) {
      discardComponent(writes.getComponent(index));
      return false;
    }
    hasBegun[writes.getComponent(index)] = true;
    installedWriteCount++;
    writes.recordVerdict(index, source, recorder, pass.takeVerdictCsn());
    if (recorder.isProvisional()) {
      noteInstallation(session.decisions, index);
    }
    return true;
  }

  private void noteInstallation(List<DecisionRecorder.Decision> decisions, int index) {
    if (decisions.isEmpty()
        || !(decisions.getLast() instanceof InstalledWrites last
            && last.getUpload().equals(this))) {
      decisions.add(new InstalledWrites(index));
    }
    ((InstalledWrites) decisions.getLast()).lastIndex = index;
  }

  private void runWrite(CommandPass pass, PendingWrite pending) {
    pass.runStampedWrite(source, pending);
    requireHintCatalog(pass);
    Execution execution = runner.findCurrentExecution(pending);
    if (execution == null) {
      return;
    }
    if (pending.hasRangeRead) {
      // Any installed write may have changed the range, and its effects are not written yet.
      for (int component = 0; component < hasBegun.length; component++) {
        keys.discardComponent(component);
      }
      if (installedWriteCount > 0) {
        throw new PassRestart();
      }
    }
    for (int accessIndex = pending.accessIndex;
        accessIndex < pending.accessEndIndex;
        accessIndex++) {
      int keyIndex = keys.findKey(runner.getAccessedSlot(accessIndex).key);
      if (keyIndex != HintedKeys.NOT_FOUND) {
        discardComponent(keys.getComponent(keyIndex));
      }
    }
  }

  private void finishBlock(CommandPass pass) {
    keys.writeLastValues(records, firstCsn);
    if (!records.isSpeculating()) {
      // At least what the execution of the installed writes would have charged.
      records.getBudget().chargeBytes(installedWriteCount == 0 ? 0 : maxChargeBytes);
    }
    for (OriginRange origin : origins) {
      pass.writeTimestamp(source, origin.originId(), origin.lastTimestamp());
    }
    isComplete = true;
  }

  private void discardComponent(int component) {
    keys.discardComponent(component);
    if (hasBegun[component]) {
      throw new PassRestart();
    }
  }

  private void requireHintCatalog(CommandPass pass) {
    if (!pass.getRecorder().getCatalog().equals(catalog)) {
      throw disableForRestart();
    }
  }

  private PassRestart disableForRestart() {
    disable();
    return new PassRestart();
  }
}
