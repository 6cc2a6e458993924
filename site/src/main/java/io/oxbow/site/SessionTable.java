package io.oxbow.site;

import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Stamp;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that have tentative writes, and a bounded cache of others. Their verdicts advance
 * together with the published view. Owned by the main loop.
 */
final class SessionTable {
  private final int maxIdleCount;
  private final Map<SessionKey, Session> sessions = new LinkedHashMap<>();

  /** Sessions that had no tentative write when last seen, oldest first. */
  private final Set<SessionKey> idleKeys = new LinkedHashSet<>();

  private final Set<Session> rebasedSessions = new LinkedHashSet<>();
  private CommittedPrefix published;
  private @Nullable CommittedPrefix target;

  SessionTable(CommittedPrefix published, int maxIdleCount) {
    this.published = published;
    this.maxIdleCount = maxIdleCount;
  }

  /** Returns the session, which stays valid until the end of the loop's current task. */
  Session getSession(SessionKey key) {
    Session session = sessions.get(key);
    if (session == null) {
      session = new Session(key, published.readVerdictSequence(key));
      sessions.put(key, session);
      idleKeys.add(key);
      if (target != null) {
        session.expectVerdicts(target.readVerdictSequence(key), target.getVector(), List.of());
        rebasedSessions.add(session);
      }
    }
    return session;
  }

  /**
   * Prepares the sessions for a rebase onto {@code next}.
   *
   * @param verdictSequences the sessions whose verdicts advance; null if any may have changed
   * @return the stamps of writes that committed as another copy
   */
  List<Stamp> beginRebase(CommittedPrefix next, @Nullable Map<SessionKey, Long> verdictSequences) {
    target = next;
    List<Stamp> supersededStamps = new ArrayList<>();
    for (SessionKey key : (verdictSequences == null ? sessions : verdictSequences).keySet()) {
      Session session = sessions.get(key);
      if (session != null) {
        long sequence =
            verdictSequences == null
                ? next.readVerdictSequence(key)
                : Math.max(session.getVerdictSequence(), verdictSequences.getOrDefault(key, 0L));
        session.expectVerdicts(sequence, next.getVector(), supersededStamps);
        rebasedSessions.add(session);
      }
    }
    return supersededStamps;
  }

  void markInserting(Session session) {
    session.markInserting();
    rebasedSessions.add(session);
  }

  void finishRebase(CommittedPrefix next) {
    published = next;
    target = null;
    for (Session session : rebasedSessions) {
      session.finishRebase();
      if (session.getPendingCount() == 0) {
        idleKeys.remove(session.getKey());
        idleKeys.add(session.getKey());
      }
    }
    rebasedSessions.clear();
  }

  void evictIdleSessions() {
    for (Iterator<SessionKey> keys = idleKeys.iterator(); idleKeys.size() > maxIdleCount; ) {
      SessionKey key = keys.next();
      keys.remove();
      Session session = sessions.get(key);
      if (session != null && session.getPendingCount() == 0) {
        sessions.remove(key);
        rebasedSessions.remove(session);
      }
    }
  }
}
