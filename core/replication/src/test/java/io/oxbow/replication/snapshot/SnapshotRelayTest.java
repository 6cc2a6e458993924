package io.oxbow.replication.snapshot;

import static io.oxbow.replication.snapshot.SnapshotCluster.HISTORY_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotChunk.Refusal;
import io.oxbow.replication.wire.SnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SnapshotRelayTest {
  private static final String LINK = "peer";
  private static final long REQUEST_ID = 9;
  private static final int CHUNK_BYTES = 1000;
  private static final long UNLIMITED_BYTES = Long.MAX_VALUE;

  private final SnapshotSettings settings = SnapshotSettings.DEFAULTS.withChunkBytes(CHUNK_BYTES);
  private final SnapshotRelay<String> relay = new SnapshotRelay<>(HISTORY_ID, settings);
  private final List<SnapshotChunk> sent = new ArrayList<>();

  @BeforeEach
  void addPeer() {
    relay.addPeer(LINK, sent::add);
  }

  @Test
  void forwardsEarlierAndLaterChunksWithinTheCredit() {
    relay.addChunk(createChunk("a", 0, 10, 20));
    relay.addChunk(createChunk("a", 1, 10, 20));
    assertThat(relay.handleRequest(LINK, createRound(10, 15, 1))).isTrue();
    assertThat(sent).containsExactly(addRequestId(createChunk("a", 0, 10, 20)));

    SnapshotRequest credit =
        SnapshotRequest.newBuilder()
            .setRequestId(REQUEST_ID)
            .setLimitBytes(UNLIMITED_BYTES)
            .build();
    assertThat(relay.handleRequest(LINK, credit)).isTrue();
    relay.addChunk(createChunk("a", 2, 10, 20));
    assertThat(sent).hasSize(3);
  }

  @Test
  void skipsChunksThatThePeerCannotStage() {
    relay.handleRequest(LINK, createRound(10, 15, UNLIMITED_BYTES));
    relay.addChunk(createChunk("a", 0, 10, 14));
    relay.addChunk(createChunk("a", 1, 11, 20));
    relay.addChunk(createChunk("b", 0, 0, 20));
    assertThat(sent).isEmpty();

    relay.addChunk(createChunk("a", 2, 10, 20));
    relay.addChunk(createChunk("a", 2, 10, 20));
    relay.addChunk(createChunk("a", 3, 10, 19));
    relay.addChunk(createChunk("a", 2, 20, 30));
    assertThat(sent)
        .containsExactly(
            addRequestId(createChunk("a", 2, 10, 20)), addRequestId(createChunk("a", 2, 20, 30)));
  }

  @Test
  void retainsAtMostOneWindow() {
    for (int index = 0; index < 100; index++) {
      relay.addChunk(createChunk("a", index, 10, 20));
    }
    relay.handleRequest(LINK, createRound(10, 15, UNLIMITED_BYTES));
    assertThat(sent.stream().mapToInt(SnapshotChunk::getSerializedSize).sum())
        .isBetween(settings.maxWindowBytes() / 2, settings.maxWindowBytes());
    assertThat(sent.getLast()).isEqualTo(addRequestId(createChunk("a", 99, 10, 20)));
  }

  @Test
  void leavesOtherRequestsToTheCaller() {
    SnapshotRequest round = createRound(10, 15, UNLIMITED_BYTES);
    assertThat(relay.handleRequest("other", round)).isFalse();
    assertThat(relay.handleRequest(LINK, round.toBuilder().setHistoryId(1).build())).isFalse();
    assertThat(relay.handleRequest(LINK, round.toBuilder().clearRanges().build())).isFalse();
  }

  @Test
  void withdrawsTheOfferFromAPeerThatHasNoRoundYet() {
    relay.withdrawOffer();
    assertThat(sent).extracting(SnapshotChunk::getRefusal).containsExactly(Refusal.WITHDRAWN);
  }

  @Test
  void expiresAnUnfinishedRoundAfterTheInstallation() {
    relay.handleRequest(LINK, createRound(10, 15, UNLIMITED_BYTES));
    relay.finishRounds();
    assertThat(sent).extracting(SnapshotChunk::getRefusal).containsExactly(Refusal.EXPIRED);
    assertThat(sent.getFirst().getRequestId()).isEqualTo(REQUEST_ID);
  }

  private static SnapshotRequest createRound(long sinceCsn, long minimumCsn, long limitBytes) {
    return SnapshotRequest.newBuilder()
        .setRequestId(REQUEST_ID)
        .setHistoryId(HISTORY_ID)
        .setMinimumCsn(minimumCsn)
        .addRanges(WireRanges.createRange("a", KeyRange.ofPartition("a"), sinceCsn))
        .setLimitBytes(limitBytes)
        .build();
  }

  private static SnapshotChunk createChunk(String partition, int index, long sinceCsn, long csn) {
    KeyRange keys = KeyRange.ofPrefix(RecordKey.of(partition, "%03d".formatted(index)));
    return SnapshotChunk.newBuilder()
        .setRequestId(1)
        .setCsn(csn)
        .setRange(WireRanges.createRange(partition, keys, sinceCsn))
        .setEffects(ByteString.copyFrom(new byte[CHUNK_BYTES]))
        .build();
  }

  private static SnapshotChunk addRequestId(SnapshotChunk chunk) {
    return chunk.toBuilder().setRequestId(REQUEST_ID).build();
  }
}
