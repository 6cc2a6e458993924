package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PageCacheLimits;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The prefix has no committed origin, so every decided write counts as superseded. */
final class SessionTableTest {
  private static final SessionKey KEY = SessionKey.of("ana", "s");

  /** A search of the treap, or a step's writes. The rows of 100,000 writes take 300 pages. */
  private static final int MAX_PAGE_LOADS_PER_CALL = 60;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final PageCache pages = new PageCache(disk, new PageCacheLimits(256 << 10, 256 << 10));
  private final CommittedPrefix prefix =
      CommittedPrefix.load(
          new CommittedStore(disk.openStore("state", StoreOptions.forSiteNode())).openView());
  private final SessionTable sessions = new SessionTable(prefix, pages, 1);

  @AfterEach
  void closePages() {
    pages.close();
  }

  @Test
  void noCallVisitsAllCommittedWritesOfASession() {
    for (long sequence = 1; sequence <= 100_001; sequence++) {
      sessions.getSession(KEY).putStamp(sequence, createStamp(sequence));
    }
    List<Stamp> superseded = new ArrayList<>();

    sessions.beginRebase(prefix, Map.of(KEY, 100_000L), superseded);
    assertBoundedCalls(100_001);
    assertThat(superseded).hasSize(100_000);

    long allocatedBytes = pages.getAllocatedBytes();
    sessions.finishRebase();
    assertBoundedCalls(1);
    assertThat(allocatedBytes - pages.getAllocatedBytes()).isGreaterThan(100_000L * 40);
  }

  @Test
  void rowsMatchAModelAcrossRebasesAndEvictions() {
    Random random = new Random(1);
    Map<SessionKey, NavigableSet<Long>> model = new HashMap<>();
    List<SessionKey> keys = List.of(KEY, KEY.withSession("t"), KEY.withSession("u"));
    for (int round = 0; round < 300; round++) {
      Map<SessionKey, Long> verdictSequences = new HashMap<>();
      List<Stamp> expected = new ArrayList<>();
      for (SessionKey key : keys) {
        NavigableSet<Long> sequences = model.computeIfAbsent(key, _ -> new TreeSet<>());
        SessionState session = sessions.getSession(key);
        for (int count = random.nextInt(60); count > 0; count--) {
          long sequence = session.getVerdictSequence() + 1 + random.nextInt(200);
          sequences.add(sequence);
          session.putStamp(sequence, createStamp(sequence));
        }
        verdictSequences.put(key, session.getVerdictSequence() + random.nextInt(220));
        NavigableSet<Long> decided = sequences.headSet(verdictSequences.get(key), true);
        decided.forEach(sequence -> expected.add(createStamp(sequence)));
        decided.clear();
      }
      List<Stamp> superseded = new ArrayList<>();
      sessions.beginRebase(prefix, verdictSequences, superseded);
      while (!sessions.stepScans(1)) {
        var _ = sessions.getSession(keys.get(random.nextInt(keys.size())));
        sessions.evictSessions();
      }
      assertThat(superseded).containsExactlyInAnyOrderElementsOf(expected);
      sessions.finishRebase();
      var _ = sessions.stepScans(random.nextInt(4));
      keys.forEach(key -> assertRows(sessions.getSession(key), model.get(key)));
    }
  }

  private static void assertRows(SessionState session, NavigableSet<Long> expected) {
    assertThat(session.getPendingCount()).isEqualTo(expected.size());
    assertThat(session.listPendingSequences(Integer.MAX_VALUE)).isEqualTo(List.copyOf(expected));
    expected.forEach(
        sequence -> assertThat(session.findStamp(sequence)).isEqualTo(createStamp(sequence)));
  }

  /** A request uses the session before the scans reach it. */
  private void assertBoundedCalls(int expectedPendingCount) {
    long loadCount = pages.getLoadCount();
    assertThat(sessions.getSession(KEY).getPendingCount()).isEqualTo(expectedPendingCount);
    boolean isFinished = false;
    while (true) {
      assertThat(pages.getLoadCount() - loadCount).isLessThan(MAX_PAGE_LOADS_PER_CALL);
      if (isFinished) {
        return;
      }
      loadCount = pages.getLoadCount();
      isFinished = sessions.stepScans(16);
    }
  }

  private static Stamp createStamp(long sequence) {
    return new Stamp(sequence, 7, 0);
  }
}
