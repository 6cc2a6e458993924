package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Frame;
import io.oxbow.runtime.Environment;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.log.UnprotectedMark;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One frame of three chunks, which create, replace and delete the same records. */
final class FramePartsTest {
  private static final long LAST_CSN = 6;
  private static final List<Effect> EXPECTED = List.of(createPut("b", 6), createPut("c", 4));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("a", "site");
  private CommittedStore store;
  private CommitLog commitLog;

  @BeforeEach
  void logFrame() {
    startNode();
    Frame.Builder frame = Frame.newBuilder().setToCsn(LAST_CSN);
    for (List<Effect> effects :
        List.of(
            List.of(createPut("a", 1), createPut("b", 2)),
            List.of(createPut("a", 3), createPut("c", 4)),
            List.of(new Effect(RecordKey.of("p", "a"), 5, null), createPut("b", 6)))) {
      frame.addChunks(ByteString.copyFrom(EffectChunks.encode(effects)));
    }
    assertThat(commitLog.appendFrame(frame.build())).isTrue();
    simulation.runUntil(() -> commitLog.getDurableCsn() == LAST_CSN, 1000);
  }

  @Test
  void viewsShowNoPartBeforeTheLast() {
    FrameParts parts = readParts();
    for (int count = 0; count < 3; count++) {
      assertRecords(0, List.of());
      assertThat(parts.writeNextPart()).hasSize(2);
    }
    assertThat(parts.isFinished()).isTrue();
    assertRecords(LAST_CSN, EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000})
  void restartCompletesTheFrameWithAnyPartSize(long partBytes) {
    crashAfterTwoParts();
    startNode();
    assertThat(FrameParts.isInterrupted(store)).isTrue();
    FrameParts.recoverParts(store, commitLog, partBytes);
    assertRecords(LAST_CSN, EXPECTED);
  }

  @Test
  void partsWithoutTheirFrameAreDamage() {
    crashAfterTwoParts();
    node.getDisk().delete(LogDirectories.COMMIT_LOG_DIRECTORY);
    startNode();
    assertThatThrownBy(() -> FrameParts.recoverParts(store, commitLog, 1))
        .isInstanceOf(DamagedDataException.class);
  }

  private void crashAfterTwoParts() {
    FrameParts parts = readParts();
    var _ = parts.writeNextPart();
    var _ = parts.writeNextPart();
    store.flush();
    node.crash();
  }

  private FrameParts readParts() {
    return new FrameParts(store, commitLog, LAST_CSN, Long.MAX_VALUE, /* partBytes= */ 1);
  }

  private void startNode() {
    Environment environment = node.start();
    SiteStorage storage = new SiteStorage(node.getDisk(), SiteSettings.DEFAULTS);
    store = storage.getStore();
    commitLog =
        new CommitLog(
            storage.getCommitSegments(),
            new UnprotectedMark(
                node.getDisk(), environment.createLoop("store"), environment.getMainLoop()),
            new PageCache(node.getDisk(), SiteSettings.DEFAULTS.replay().getLogIndexLimits()),
            store.getPosition(),
            environment.getClock(),
            environment.createLoop("commit-log"),
            environment.getMainLoop(),
            () -> {});
  }

  private void assertRecords(long csn, List<Effect> expected) {
    try (StateView view = store.openView()) {
      assertThat(view.getPosition().getCsn()).isEqualTo(csn);
      assertThat(view.scan(RecordKey.of("p", ""), null, 10)).isEqualTo(expected);
    }
  }

  private static Effect createPut(String key, long version) {
    return new Effect(RecordKey.of("p", key), version, new byte[] {(byte) (0x10 + version)});
  }
}
