package io.oxbow.commit.feed;

import io.oxbow.commit.state.MemberLinks;
import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.LinkProtocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends the other members the digests of a {@link ChangeAgreement}. Owned by the feed loop. */
final class DigestExchange {
  /** A link with more gets its digests later, in one message. */
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final ChangeAgreement agreement;
  private final ReplicatedLog log;
  private final Map<MessageLink, Long> sentCsnsByLink = new HashMap<>();
  private @Nullable MemberLinks members;
  private long historyId;

  DigestExchange(ChangeAgreement agreement, ReplicatedLog log) {
    this.agreement = agreement;
    this.log = log;
  }

  void start(MemberLinks links) {
    members = links;
  }

  void addEpoch(Epoch epoch) {
    long[] digests = epoch.computeDigests();
    for (int index = 0; index < digests.length; index++) {
      agreement.addOwnDigest(epoch.commands().get(index).toCsn(), digests[index]);
    }
    sendDigests();
    agreement.releaseCommands();
  }

  /** Starts again at {@code csn}, which a checkpoint installed. */
  void reset(long csn) {
    agreement.reset(csn);
    sentCsnsByLink.clear();
  }

  /** Follows changes of the group and of the links. */
  void handleTick() {
    LogStatus status = log.getStatus();
    if (status.historyId() != historyId) {
      historyId = status.historyId();
      sentCsnsByLink.clear();
    }
    sentCsnsByLink.keySet().removeIf(link -> !link.isOpen());
    List<MessageLink> links = listLinks(/* protocol= */ 0, Long.MAX_VALUE);
    long oldMemberCount =
        links.stream().filter(link -> !link.hasProtocol(LinkProtocol.RELEASE_0_8)).count();
    agreement.setGroup(
        new ChangeAgreement.Group(historyId, status.voters(), (int) oldMemberCount, links.size()));
    sendDigests();
    agreement.releaseCommands();
  }

  private List<MessageLink> listLinks(int protocol, long maxQueuedBytes) {
    return members == null ? List.of() : members.listLinks(protocol, maxQueuedBytes);
  }

  /** A new link gets all retained digests, or only their start, which tells what they lack. */
  private void sendDigests() {
    CommandDigests own = agreement.getOwnDigests();
    for (MessageLink link : listLinks(LinkProtocol.RELEASE_0_8, MAX_QUEUED_BYTES)) {
      Long sentCsn = sentCsnsByLink.put(link, own.getEndCsn());
      if (sentCsn == null || sentCsn < own.getEndCsn()) {
        link.send(
            Envelope.newBuilder()
                .setChangeDigests(
                    own.encodeDigestsAfter(sentCsn == null ? 0 : sentCsn).setHistoryId(historyId)));
      }
    }
  }
}
