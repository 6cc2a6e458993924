package io.oxbow.site.replica;

import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.transaction.CatalogImpact;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.CommittedOrigins;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.service.CommittedReads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The committed state at one CSN, with the catalog and the committed vector that it contains. It is
 * immutable, and is the base that tentative writes execute on.
 */
public final class CommittedPrefix implements RecordReader, AutoCloseable {
  private final StateView state;
  private final PartitionSet partitions;
  private final SetRecords setRecords;
  private final Catalog catalog;
  private final CommittedOrigins origins;
  private final RejectionIndex rejections;
  private final RecentValues recentValues;

  /** Equal in consecutive prefixes while no frame changes the catalog or a site's device blocks. */
  private final Object deviceBlocksEpoch;

  private final Map<SessionKey, Long> verdictSequences = new HashMap<>();

  /** Some of the runs that the last frames brought. */
  private final Map<SessionKey, VerdictRun> recentRuns;

  /** The owner, until it closes the prefix, and each reader on another thread. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean isClosed = new AtomicBoolean();

  private CommittedPrefix(
      StateView state,
      PartitionSet partitions,
      SetRecords setRecords,
      Catalog catalog,
      CommittedOrigins origins,
      RejectionIndex rejections,
      RecentValues recentValues,
      Object deviceBlocksEpoch,
      Map<SessionKey, VerdictRun> recentRuns) {
    this.state = state;
    this.partitions = partitions;
    this.setRecords = setRecords;
    this.catalog = catalog;
    this.origins = origins;
    this.rejections = rejections;
    this.recentValues = recentValues;
    this.deviceBlocksEpoch = deviceBlocksEpoch;
    this.recentRuns = recentRuns;
  }

  /** Reads the catalog and the vector from {@code state}, of which it takes ownership. */
  public static CommittedPrefix load(StateView state) {
    SetRecords setRecords = findSetRecords(state);
    return new CommittedPrefix(
        state,
        new PartitionSet(state.getPosition().getPartitionsList()),
        setRecords,
        CommittedReads.loadCatalog(state),
        new SetReader(state, setRecords).readRecentOrigins(),
        new RejectionIndex(),
        new RecentValues(),
        new Object(),
        Map.of());
  }

  static SetRecords findSetRecords(StateView state) {
    String setPrefix = Catalog.getSetPartition("");
    return new SetRecords(
        state.getPosition().getPartitionsList().stream()
            .filter(partition -> partition.startsWith(setPrefix))
            .map(partition -> partition.substring(setPrefix.length()))
            .findFirst()
            .orElse(""));
  }

  /** Starts the prefix at {@code csn}. It uses only immutable fields, so this one may be closed. */
  Successor startSuccessor(long csn) {
    return new Successor(csn);
  }

  /** Derives a prefix from the effects that lead to it. One thread at a time uses it. */
  final class Successor {
    private final long csn;
    private CommittedOrigins nextOrigins = origins;
    private Catalog.@Nullable Builder catalogBuilder;
    private boolean changesDeviceBlocks;

    private Successor(long csn) {
      this.csn = csn;
    }

    void addEffects(List<Effect> effects) {
      recentValues.addEffects(effects, csn);
      for (Effect effect : effects) {
        RecordKey key = effect.key();
        byte[] value = effect.value();
        changesDeviceBlocks |= key.isInternal() && DeviceBlocks.isBlocksKey(key);
        if (Catalog.isSystemKey(key)) {
          catalogBuilder = catalogBuilder == null ? catalog.toBuilder() : catalogBuilder;
          catalogBuilder.applyRecord(key, effect.version(), value);
        } else if (value != null && key.startsWith(setRecords.getOriginPrefix())) {
          nextOrigins = nextOrigins.withRecord(effect);
        }
      }
    }

    /** Takes ownership of {@code nextState}, which is the state after all added effects. */
    CommittedPrefix build(StateView nextState, Map<SessionKey, VerdictRun> newRuns) {
      return new CommittedPrefix(
          nextState,
          partitions,
          setRecords,
          catalogBuilder == null ? catalog : catalogBuilder.build(),
          nextOrigins,
          rejections,
          recentValues,
          catalogBuilder != null || changesDeviceBlocks ? new Object() : deviceBlocksEpoch,
          newRuns);
    }
  }

  public StateView getState() {
    return state;
  }

  public long getCsn() {
    return state.getPosition().getCsn();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns whether frames that continue one position also continue the other. */
  public static boolean isSameLineage(Position first, Position second) {
    return first.getHistoryId() == second.getHistoryId()
        && (first.getSubscriptionVersion() == second.getSubscriptionVersion()
            // Release 0.1.0 gave each site of a replica set a version of its own.
            || first.getPartitionsList().equals(second.getPartitionsList()));
  }

  /**
   * Returns whether a rebase from this prefix onto {@code target} runs every write of the tail
   * again.
   */
  boolean needsFullReplay(CommittedPrefix target) {
    // Another lineage may hold other partitions, which decides what is deferred.
    if (!isSameLineage(getPosition(), target.getPosition())) {
      return true;
    }
    CatalogImpact impact = findCatalogImpact(target);
    return impact != null && impact.affectsAllWrites();
  }

  /** Returns null if {@code target}, which has the same lineage, has the same catalog. */
  @Nullable CatalogImpact findCatalogImpact(CommittedPrefix target) {
    return catalog.hasSameRecords(target.catalog)
        ? null
        : new CatalogImpact(catalog, target.catalog);
  }

  public Position getPosition() {
    return state.getPosition();
  }

  /** Returns the committed vector of the recent origins. */
  public VersionVector getVector() {
    return origins.vector();
  }

  /** Returns the committed vector of the recent origins and of those in {@code named}. */
  VersionVector readVector(VersionVector named) {
    VersionVector vector = origins.vector();
    for (int index = 0; origins.isPruned() && index < named.size(); index++) {
      vector =
          vector.advance(named.getOriginIdAt(index), readTimestamp(named.getOriginIdAt(index)));
    }
    return vector;
  }

  /** Returns the last committed timestamp of any origin, or 0. */
  long readTimestamp(long originId) {
    long timestamp = origins.vector().getTimestamp(originId);
    byte[] stored =
        timestamp == 0 && origins.isPruned() ? read(setRecords.createOriginKey(originId)) : null;
    return stored == null ? timestamp : SetRecords.decodeTimestamp(stored);
  }

  public Object getDeviceBlocksEpoch() {
    return deviceBlocksEpoch;
  }

  public SetRecords getSetRecords() {
    return setRecords;
  }

  RejectionIndex getRejections() {
    return rejections;
  }

  public SetReader getSetReader() {
    return new SetReader(state, setRecords);
  }

  /** Returns whether this prefix holds a rejection of the write. Main loop only. */
  boolean isRejected(SessionKey session, long sequence) {
    if (!rejections.mayBeRejected(session, sequence)) {
      return false;
    }
    // A seek past the session's last run skips every run that the store has gained since this
    // prefix, so one for each write of a draining tail would take quadratic time.
    if (verdictSequences.size() >= RejectionIndex.MAX_SESSION_COUNT) {
      verdictSequences.clear();
    }
    if (sequence > verdictSequences.computeIfAbsent(session, getSetReader()::readLastSequence)) {
      return false;
    }
    Verdict verdict = getSetReader().findVerdict(session, sequence);
    return verdict != null && verdict.outcome() == Outcome.CONFLICT;
  }

  /** Returns the session's last sequence that this prefix shows as decided, through any site. */
  long readVerdictSequence(SessionKey session) {
    long sequence = getSetReader().readLastSequence(session);
    for (String partition : partitions.getNames()) {
      byte[] mark =
          partition.startsWith("_") ? null : read(SessionMarks.createKey(partition, session));
      if (mark != null) {
        sequence = Math.max(sequence, SessionMarks.decodeSequence(mark));
      }
    }
    return sequence;
  }

  /**
   * Returns the session's verdicts after {@code afterSequence}; its last is {@code lastSequence}.
   */
  public List<Verdict> listVerdicts(
      SessionKey session, long afterSequence, long lastSequence, int limit) {
    VerdictRun run = recentRuns.get(session);
    if (run != null
        && run.firstSequence() == afterSequence + 1
        && run.lastSequence() == lastSequence
        && run.verdicts().size() <= limit) {
      return run.verdicts();
    }
    return getSetReader().listConsecutiveVerdicts(session, afterSequence, limit);
  }

  public boolean holdsPartition(String partition) {
    return partitions.contains(partition);
  }

  @Override
  public boolean holdsPartition(RecordKey key) {
    return partitions.containsPartitionOf(key);
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    if (VirtualRecords.isVirtualKey(key)) {
      return VirtualRecords.readCommittedValue(key, this);
    }
    Effect cached = recentValues.findEffect(key, getCsn());
    Effect record = cached != null ? cached : state.get(key);
    return record == null ? null : record.value();
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    return state.listKeys(start, end, limit);
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      releaseState();
    }
  }

  /** Keeps the state of an open prefix readable until {@link #releaseState}. */
  public StateView retainState() {
    referenceCount.incrementAndGet();
    return state;
  }

  public void releaseState() {
    if (referenceCount.decrementAndGet() == 0) {
      state.close();
    }
  }
}
