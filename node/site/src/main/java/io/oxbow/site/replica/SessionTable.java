package io.oxbow.site.replica;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.replication.SetReader;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions at a site node, whose verdicts advance together with the published view. Only a
 * bounded cache of them is on the heap; {@link PendingWrites} or the committed prefix has the rest.
 * Owned by the main loop.
 *
 * <p>A rebase may concern millions of sessions, so its start and its publication each only begin a
 * new <em>epoch</em>. A session catches up with the epoch when it is next used, and scans in
 * bounded steps use those that nothing else does. Catching up takes logarithmic time, since the
 * scans also do all the work for each committed write.
 */
public final class SessionTable {
  /** The running rebase; see {@link #beginRebase}. */
  private record Target(
      CommittedPrefix prefix,
      @Nullable Map<SessionKey, Long> verdictSequences,
      List<Stamp> supersededStamps) {}

  /** The scans visit each write that commits, and this many count as one more session. */
  private static final int WRITES_PER_SESSION = 16;

  private final int maxCachedCount;
  private final PendingWrites pending;
  private final OtherCopies otherCopies;

  /** Oldest first. */
  private final SequencedMap<SessionKey, SessionState> cachedSessions = new LinkedHashMap<>();

  private final ArrayDeque<Iterator<SessionKey>> keyScans = new ArrayDeque<>();
  private final ArrayDeque<DecidedWriteScan> writeScans = new ArrayDeque<>();
  private CommittedPrefix published;
  private @Nullable Target target;
  private long epoch = 1;

  public SessionTable(CommittedPrefix published, PageCache pages, int maxCachedCount) {
    this.published = published;
    this.maxCachedCount = maxCachedCount;
    pending = new PendingWrites(pages);
    otherCopies = new OtherCopies(pages);
  }

  OtherCopies getOtherCopies() {
    return otherCopies;
  }

  /** Returns the session, which stays valid until the replica's next step. */
  SessionState getSession(SessionKey key) {
    SessionState session = findSession(key);
    if (session == null) {
      session = new SessionState(key, pending, published.readVerdictSequence(key));
      cachedSessions.put(key, session);
    }
    refreshSession(session);
    return session;
  }

  /** Returns whether {@code principal} has a cached session, or one with a verdict. */
  boolean hasSessions(String principal) {
    SetReader reader = published.getSetReader();
    RecordKey prefix = SessionKey.appendPrincipal(reader.records().getVerdictPrefix(), principal);
    RecordKey pages = new OneWriteSessions(prefix.getPartition()).createPrincipalPrefix(principal);
    return !reader.state().scan(prefix, null, 1).isEmpty()
        || !reader.state().scan(pages, null, 1).isEmpty()
        || cachedSessions.keySet().stream().anyMatch(key -> key.getPrincipal().equals(principal));
  }

  /**
   * Starts a rebase onto {@code next}.
   *
   * @param verdictSequences the sessions whose verdicts advance; null if any may have changed
   * @param supersededStamps receives the stamps of writes that committed as another copy. It has
   *     all of them once {@link #stepScans} returns true.
   */
  void beginRebase(
      CommittedPrefix next,
      @Nullable Map<SessionKey, Long> verdictSequences,
      List<Stamp> supersededStamps) {
    target = new Target(next, verdictSequences, supersededStamps);
    epoch++;
    startScan(target);
  }

  void finishRebase() {
    epoch++;
    if (target != null) {
      published = target.prefix();
      startScan(target);
      target = null;
    }
  }

  /**
   * Refreshes up to {@code sessionBudget} sessions, or fewer with many writes, and returns whether
   * none is left.
   */
  boolean stepScans(int sessionBudget) {
    for (long budget = (long) sessionBudget * WRITES_PER_SESSION; budget > 0; ) {
      int maxWriteCount = (int) Math.min(budget, Integer.MAX_VALUE);
      int freedCount = pending.freeRemovedRows(maxWriteCount);
      if (freedCount > 0) {
        budget -= freedCount;
      } else if (!writeScans.isEmpty()) {
        budget -= stepWriteScan(maxWriteCount);
      } else {
        SessionKey key = readNextKey();
        if (key == null) {
          return true;
        }
        SessionState session = findSession(key);
        if (session != null) {
          refreshSession(session);
        }
        budget -= WRITES_PER_SESSION;
      }
    }
    return false;
  }

  private int stepWriteScan(int maxWriteCount) {
    Target rebase = Objects.requireNonNull(target);
    int writeCount =
        writeScans
            .getFirst()
            .visitWrites(
                maxWriteCount, rebase.prefix().getVector(), rebase.supersededStamps(), otherCopies);
    if (writeCount < maxWriteCount) {
      writeScans.removeFirst();
    }
    return writeCount;
  }

  void evictSessions() {
    while (cachedSessions.size() > maxCachedCount) {
      cachedSessions.pollFirstEntry().getValue().saveState();
    }
  }

  /** Saves or loads the sessions, while no rebase and no scan is running. */
  void transferState(Archive archive) {
    cachedSessions.values().forEach(SessionState::saveState);
    epoch = archive.transferLong(epoch);
    pending.transferState(archive);
    otherCopies.transferState(archive);
  }

  private void startScan(Target rebase) {
    Map<SessionKey, Long> verdictSequences = rebase.verdictSequences();
    if (verdictSequences != null) {
      keyScans.add(verdictSequences.keySet().iterator());
    } else {
      keyScans.add(List.copyOf(cachedSessions.keySet()).iterator());
      pending.startScan();
    }
  }

  private @Nullable SessionKey readNextKey() {
    while (!keyScans.isEmpty() && !keyScans.getFirst().hasNext()) {
      keyScans.removeFirst();
    }
    return keyScans.isEmpty() ? pending.readNextKey() : keyScans.getFirst().next();
  }

  /** Returns a session that is cached or has tentative writes, possibly of an earlier epoch. */
  private @Nullable SessionState findSession(SessionKey key) {
    SessionState session = cachedSessions.get(key);
    int node = session == null ? pending.findNode(key) : NULL;
    if (node != NULL) {
      session = SessionState.load(key, pending, node);
      cachedSessions.put(key, session);
    }
    return session;
  }

  private void refreshSession(SessionState session) {
    if (session.getEpoch() == epoch) {
      return;
    }
    session.enterEpoch(epoch);
    if (target != null) {
      Map<SessionKey, Long> verdictSequences = target.verdictSequences();
      long sequence =
          verdictSequences == null
              ? target.prefix().readVerdictSequence(session.getKey())
              : Math.max(
                  session.getVerdictSequence(),
                  verdictSequences.getOrDefault(session.getKey(), 0L));
      DecidedWriteScan scan = session.expectVerdicts(sequence);
      if (scan != null) {
        writeScans.add(scan);
      }
    }
  }
}
