package io.oxbow.site.uplink;

import com.google.protobuf.ByteString;
import io.oxbow.engine.Restores;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.site.replica.ReportReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the leader's permission to follow a restored history, and first sends the node's report
 * if the leader asks for it. Every node reports for itself, since it lacks the entries that
 * committed before they reached it. A report holds for one CSN: if a peer brings further commits of
 * the old history, the node reports again. A retired node has no feed that could tell it of a
 * restore, so it keeps a link to the leader open, and follows nothing. Owned by the main loop.
 */
final class RecoveryReporter implements MessageLink.Handler {
  private final EventLoop mainLoop;
  private final CommitLog commitLog;
  private final UploadHorizon horizon;
  private final SnapshotHandoff handoff;
  private final Membership membership;
  private final BooleanSupplier awaitsPeerWrites;
  private final List<PeerState> peers;
  private final ReconnectingLink connection;
  private final Metrics.Counter reportedBytes;

  private long offeredCsn;
  private Map<String, Long> offeredPeerHistoryIds = Map.of();

  private @Nullable ReportReader report;

  RecoveryReporter(
      Environment environment, SiteIdentity identity, Uplink.Parts parts, UploadHorizon horizon) {
    mainLoop = environment.getMainLoop();
    commitLog = parts.replica().getCommitLog();
    this.horizon = horizon;
    handoff = parts.handoff();
    membership = parts.membership();
    awaitsPeerWrites = parts.awaitsPeerWrites();
    peers = membership.getPeers();
    connection =
        new ReconnectingLink(environment, Channel.RECOVERY, identity.commitNodeNames(), 0, this);
    reportedBytes =
        environment
            .getMetrics()
            .getCounter("site_reported_bytes", "Bytes of reports after a restore");
  }

  void handleTick() {
    connection.setEnabled(shouldOffer() && peers.stream().noneMatch(this::isAhead));
    MessageLink link = connection.getOpenLink();
    if (link != null
        && (offeredCsn != commitLog.getCsn()
            || !offeredPeerHistoryIds.equals(listPeerHistoryIds()))) {
      link.close();
    }
  }

  @Override
  public void onOpen(MessageLink link) {
    if (shouldOffer()) {
      offeredCsn = commitLog.getCsn();
      offeredPeerHistoryIds = listPeerHistoryIds();
      sendMessage(
          link,
          RecoveryMessage.newBuilder()
              .setOfferedCsn(offeredCsn)
              .setKnownRestores(handoff.readKnownRestores().selectShared().toWire())
              .putAllHistoryIdsByPeer(offeredPeerHistoryIds));
    } else {
      link.close();
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    RecoveryMessage body = message.getRecovery();
    if (body.hasReleasedHistoryId()) {
      if (!membership.isRetired()) {
        handoff.getHistoryGuard().releaseHistory(body, offeredCsn);
        connection.setEnabled(false);
      }
    } else if (body.hasRequest() && report == null) {
      Restores restores = Restores.NONE;
      for (ByteString record : body.getRequest().getRestoreRecordsList()) {
        restores = restores.withRecord(record.toByteArray());
      }
      report =
          handoff.openReport(
              restores,
              KnownRestores.fromWire(body.getRequest().getKnownRestores()),
              membership.isRetired() ? null : horizon.getVector());
      sendChunk(link, report);
    } else if (body.hasChunkAcknowledged() && report != null) {
      sendChunk(link, report);
    } else {
      throw new MalformedDataException("unexpected " + body.getBodyCase() + " on a recovery link");
    }
  }

  @Override
  public void onClose(MessageLink link) {
    if (report != null) {
      report.close();
      report = null;
    }
  }

  private boolean shouldOffer() {
    return membership.isRetired()
        ? handoff.isSettled()
        : handoff.awaitsRelease() && !awaitsPeerWrites.getAsBoolean();
  }

  private Map<String, Long> listPeerHistoryIds() {
    Map<String, Long> historyIds = new TreeMap<>();
    for (PeerState peer : peers) {
      if (HistoryRule.isLaterGeneration(peer.getPosition(), commitLog.getPosition())) {
        historyIds.put(peer.getIdentity().name(), peer.getPosition().getHistoryId());
      }
    }
    return historyIds;
  }

  /** Such a peer may know the verdicts of entries that only this node holds. */
  private boolean isAhead(PeerState peer) {
    return peer.isAlive()
        && peer.getPosition().getHistoryId() == commitLog.getPosition().getHistoryId()
        && peer.getPosition().getCsn() > commitLog.getCsn();
  }

  private void sendChunk(MessageLink link, ReportReader reader) {
    reader.readChunk(
        chunk ->
            mainLoop.execute(
                () -> {
                  reportedBytes.add(chunk.getSerializedSize());
                  sendMessage(
                      link,
                      RecoveryMessage.newBuilder()
                          .setChunk(chunk.toBuilder().setRetired(membership.isRetired())));
                }));
  }

  private static void sendMessage(MessageLink link, RecoveryMessage.Builder message) {
    link.send(Envelope.newBuilder().setRecovery(message));
  }
}
