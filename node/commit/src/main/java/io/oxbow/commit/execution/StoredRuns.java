package io.oxbow.commit.execution;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.log.RunReference;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.state.VerdictFloor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds verdict runs in the state that a command's final pass starts from. A look-up seeks in the
 * store, and may decode a record of the write log. So the command's worker prefetches the answers
 * for its duplicates, and the executor loop only checks them against the changes since. It has the
 * owner of its command.
 */
final class StoredRuns {
  private record Key(String replicaSet, SessionKey session) {}

  /**
   * The sequences {@code first} to {@code last} are all in {@code run}, or all in no run.
   *
   * @param run may be a part of the stored run
   * @param storedLast the last sequence of the stored run, or {@code last} without one
   */
  private record Answer(long first, long last, @Nullable VerdictRun run, long storedLast) {
    static Answer createAbsence(long first, long last) {
      return new Answer(first, last, null, last);
    }

    boolean contains(long sequence) {
      return first <= sequence && sequence <= last;
    }
  }

  /** The look-ups of one session in one replica set. */
  private static final class Lookups {
    final SetRecords set;
    final SessionKey session;
    final NavigableSet<Long> expectedSequences = new TreeSet<>();

    /** By their first sequences. They hold for {@link #prefetchBase} or a later state. */
    final NavigableMap<Long, Answer> prefetched = new TreeMap<>();

    /** The runs that have changed since, by their last sequences. */
    final NavigableMap<Long, Effect> changedRuns = new TreeMap<>();

    /** The last answer that holds for the final pass, since duplicates come in sequence. */
    @Nullable Answer current;

    Lookups(Key key) {
      set = new SetRecords(key.replicaSet());
      session = key.session();
    }

    RecordKey createRunKey(long sequence) {
      return set.createVerdictRunKey(session, sequence);
    }
  }

  /** The first stored run that ends at or after {@code sequence}; perhaps a reference. */
  private record Ceiling(Lookups lookups, long sequence, Effect record) {}

  private final CommitState state;
  private final Map<Key, Lookups> lookupsByKey = new HashMap<>();
  private final Set<String> expectedSets = new HashSet<>();

  /** The state before the prefetch, until the changes since have been collected. */
  private @Nullable AppliedState prefetchBase;

  private long maxPrefetchBytes;

  /** The runs of a block's sessions refer to the same record of the write log. */
  private @Nullable WriteLogReader finalPassLog;

  private int serialLookupCount;

  StoredRuns(CommitState state) {
    this.state = state;
  }

  /** Returns the number of the final pass's look-ups that had to read the store. */
  int getSerialLookupCount() {
    return serialLookupCount;
  }

  /** Notes that the final pass is likely to call {@link #findRun} with these arguments. */
  void expectLookup(String replicaSet, SessionKey session, long sequence) {
    expectedSets.add(replicaSet);
    getLookups(replicaSet, session).expectedSequences.add(sequence);
  }

  /** Reads the expected answers, until their verdicts have {@code maxBytes}. It may block. */
  void prefetchRuns(long maxBytes) {
    if (!lookupsByKey.isEmpty()) {
      maxPrefetchBytes = maxBytes;
      prefetchBase = state.getApplied();
      var _ = state.readHeldView(this::readExpectedAnswers);
    }
  }

  /** Returns the run of {@code replicaSet} that holds {@code sequence}, a part of it, or null. */
  @Nullable VerdictRun findRun(String replicaSet, SessionKey session, long sequence) {
    Lookups lookups = getLookups(replicaSet, session);
    Answer answer = lookups.current;
    if (answer == null || !answer.contains(sequence)) {
      answer = findPrefetchedAnswer(lookups, sequence);
      if (answer == null) {
        serialLookupCount++;
        answer = state.readHeldView(view -> readAnswer(view, lookups, sequence));
      }
      lookups.current = answer;
    }
    return answer.run();
  }

  /** Like {@link #findRun}, but reads the store, and never returns only a part of the run. */
  @Nullable VerdictRun readWholeRun(String replicaSet, SessionKey session, long sequence) {
    Lookups lookups = getLookups(replicaSet, session);
    serialLookupCount++;
    return state.readHeldView(view -> readAnswer(view, lookups, sequence)).run();
  }

  private Lookups getLookups(String replicaSet, SessionKey session) {
    return lookupsByKey.computeIfAbsent(new Key(replicaSet, session), Lookups::new);
  }

  /** Returns the number of seeks. */
  private int readExpectedAnswers(StateView view) {
    List<Ceiling> references = new ArrayList<>();
    WriteLogReader log = new WriteLogReader(state.getWriteLog());
    long remainingBytes = maxPrefetchBytes;
    int seekCount = 0;
    for (Lookups lookups : lookupsByKey.values()) {
      lookups.prefetched.clear();
      Long sequence = lookups.expectedSequences.ceiling(0L);
      for (; sequence != null && remainingBytes > 0; seekCount++) {
        Effect record = findCeiling(view, lookups, sequence);
        if (record == null) {
          lookups.prefetched.put(sequence, Answer.createAbsence(sequence, Long.MAX_VALUE));
          break;
        }
        Ceiling ceiling = new Ceiling(lookups, sequence, record);
        if (RunReference.find(record) == null) {
          remainingBytes -= addAnswers(ceiling, log);
        } else {
          references.add(ceiling);
        }
        sequence = lookups.expectedSequences.higher(SetRecords.getKeyNumber(record.key()));
      }
    }
    // In this order each record of the write log is decoded once.
    references.sort(Comparator.comparingLong(ceiling -> ceiling.record().version()));
    for (int index = 0; index < references.size() && remainingBytes > 0; index++) {
      remainingBytes -= addAnswers(references.get(index), log);
    }
    return seekCount;
  }

  /** Keeps only the expected verdicts of the run, and returns their size. */
  private long addAnswers(Ceiling ceiling, WriteLogReader log) {
    Lookups lookups = ceiling.lookups();
    long sizeBytes = 0;
    long storedLast = SetRecords.getKeyNumber(ceiling.record().key());
    long last = Objects.requireNonNull(lookups.expectedSequences.floor(storedLast));
    for (long sequence = ceiling.sequence(); ; ) {
      Answer answer = decodeAnswer(ceiling.record(), sequence, log);
      VerdictRun run = answer.run();
      if (run != null && !run.isExpired()) {
        List<Verdict> verdicts =
            List.copyOf(
                run.verdicts()
                    .subList(
                        (int) (sequence - run.firstSequence()),
                        (int) (last - run.firstSequence()) + 1));
        for (Verdict verdict : verdicts) {
          sizeBytes += MemoryBudget.getAccessBytes(verdict.detail());
        }
        VerdictRun part = new VerdictRun(sequence, last, run.commitTimeMillis(), verdicts);
        answer = new Answer(sequence, last, part, storedLast);
      }
      lookups.prefetched.put(sequence, answer);
      if (answer.last() >= last) {
        return sizeBytes;
      }
      sequence = Objects.requireNonNull(lookups.expectedSequences.higher(answer.last()));
    }
  }

  /** Returns null unless a prefetched answer, with the changes since, decides {@code sequence}. */
  private @Nullable Answer findPrefetchedAnswer(Lookups lookups, long sequence) {
    if (prefetchBase != null) {
      collectChanges(prefetchBase);
      prefetchBase = null;
    }
    Map.Entry<Long, Answer> prefetched = lookups.prefetched.floorEntry(sequence);
    if (prefetched == null || !prefetched.getValue().contains(sequence)) {
      return null;
    }
    Answer answer = prefetched.getValue();
    Map.Entry<Long, Effect> changed = lookups.changedRuns.ceilingEntry(sequence);
    // A new run that ends after an absence may start within it.
    if (changed == null || (answer.run() != null && changed.getKey() > answer.storedLast())) {
      // The changes below the sequence are unchecked, and the caller reuses this answer.
      return new Answer(sequence, answer.last(), answer.run(), answer.storedLast());
    }
    // Runs do not overlap, and the floor precedes this one, so it decides each of its sequences.
    answer =
        changed.getValue().isDeletion()
            ? null
            : decodeAnswer(changed.getValue(), sequence, getFinalPassLog());
    return answer == null || answer.run() == null ? null : answer;
  }

  /** Gives each session its runs that have changed since {@code base}, before the first look-up. */
  private void collectChanges(AppliedState base) {
    AppliedState applied = state.getApplied();
    if (base.endAddress() < applied.unflushedAddress()) {
      // The flush units no longer have all of those changes.
      serialLookupCount += state.readHeldView(this::readExpectedAnswers);
      return;
    }
    CacheWindow window = applied.cache().getWindow();
    for (String replicaSet : expectedSets) {
      for (FlushUnit flushUnit : applied.flushUnits()) {
        PartitionChanges changes = flushUnit.findPartition(Catalog.getSetPartition(replicaSet));
        if (changes != null) {
          for (long address : changes.copyAddresses(base.endAddress(), applied.endAddress())) {
            addChange(replicaSet, window.copyEffect(address));
          }
        }
      }
    }
  }

  private void addChange(String replicaSet, Effect change) {
    boolean isFloor = VerdictFloor.isFloorKey(change.key());
    if (!isFloor && !SetRecords.isVerdictRunKey(change.key())) {
      return;
    }
    SessionKey session =
        isFloor ? VerdictFloor.getKeySession(change.key()) : SetRecords.getKeySession(change.key());
    Lookups lookups = lookupsByKey.get(new Key(replicaSet, session));
    if (lookups != null && isFloor) {
      lookups.prefetched.clear();
    } else if (lookups != null) {
      lookups.changedRuns.put(SetRecords.getKeyNumber(change.key()), change);
    }
  }

  private Answer readAnswer(StateView unresolved, Lookups lookups, long sequence) {
    Effect record = findCeiling(unresolved, lookups, sequence);
    return record == null
        ? Answer.createAbsence(sequence, Long.MAX_VALUE)
        : decodeAnswer(record, sequence, getFinalPassLog());
  }

  private WriteLogReader getFinalPassLog() {
    if (finalPassLog == null) {
      finalPassLog = new WriteLogReader(state.getWriteLog());
    }
    return finalPassLog;
  }

  private static @Nullable Effect findCeiling(StateView view, Lookups lookups, long sequence) {
    return view.findCeiling(
        lookups.set.createSessionPrefix(lookups.session), lookups.createRunKey(sequence));
  }

  /** {@code record} is the first run that ends at or after {@code sequence}. */
  private Answer decodeAnswer(Effect record, long sequence, WriteLogReader log) {
    RunReference reference = RunReference.find(record);
    if (reference != null && reference.firstSequence() > sequence) {
      return Answer.createAbsence(sequence, reference.firstSequence() - 1);
    }
    Effect resolved = state.getWriteLog().getResolvedRuns().resolveRecord(record, log);
    VerdictRun run =
        VerdictRun.decode(SetRecords.getKeyNumber(record.key()), resolved.getLiveValue());
    return run.firstSequence() > sequence
        ? Answer.createAbsence(sequence, run.firstSequence() - 1)
        : new Answer(sequence, run.lastSequence(), run, run.lastSequence());
  }
}
