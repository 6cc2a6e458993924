package io.oxbow.commit.feed;

import io.oxbow.replication.wire.ChangeDigests;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digest of each command's changes with the other members', so that no site gets a
 * result which only this member has computed. Owned by the feed loop.
 *
 * <p>A command is <em>released</em> once another member has the same digest. A member that has
 * passed the command without a digest, as by a checkpoint, <em>abstains</em>. So that one quorum
 * always suffices, a command is also released if the abstaining members and this one are a
 * majority, or if only members of release 0.7.0 are connected, unless two others have contradicted
 * it. This member stops as damaged if a majority shares another digest.
 */
final class ChangeAgreement {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeAgreement.class);

  /** One contradicting member may itself be the faulty one. */
  private static final int MIN_DISPUTING_COUNT = 2;

  /**
   * What this member knows of its group.
   *
   * @param oldMemberCount the connected members of release 0.7.0, which always abstain
   * @param connectedCount the connected members of any release
   */
  record Group(long historyId, List<String> voters, int oldMemberCount, int connectedCount) {}

  private record PeerDigests(long historyId, CommandDigests digests) {}

  private record WithheldCommand(long fromCsn, long toCsn, long digest) {}

  private final Consumer<DamagedDataException> stopNode;
  private final Metrics.Counter mismatches;
  private final Map<String, PeerDigests> peersByName = new TreeMap<>();
  private final Deque<WithheldCommand> withheld = new ArrayDeque<>();
  private final Map<Runnable, Long> csnsByAction = new LinkedHashMap<>();
  private Group group = new Group(0, List.of(), 0, 0);
  private CommandDigests own;

  /** Whether other members have contradicted the first of {@link #withheld}. */
  private boolean isDisputed;

  ChangeAgreement(long startCsn, Consumer<DamagedDataException> stopNode, Metrics metrics) {
    this.stopNode = stopNode;
    own = new CommandDigests(startCsn);
    mismatches =
        metrics.getCounter(
            "commit_change_digest_mismatches", "Commands whose changes differ at another member");
  }

  CommandDigests getOwnDigests() {
    return own;
  }

  /** Returns whether the frames of this member will probably never be released. */
  boolean isDisputed() {
    return isDisputed;
  }

  void setGroup(Group current) {
    group = current;
  }

  /** Starts again at {@code csn}, which a checkpoint installed. */
  void reset(long csn) {
    own = new CommandDigests(csn);
    withheld.clear();
    isDisputed = false;
  }

  /** Adds this member's next command. Call {@link #releaseCommands} after a batch of them. */
  void addOwnDigest(long toCsn, long digest) {
    if (withheld.size() == CommandDigests.RETAINED_COUNT) {
      // The added command then withholds the CSNs of the removed one too.
      withheld.add(new WithheldCommand(withheld.removeLast().fromCsn(), toCsn, digest));
    } else {
      withheld.add(new WithheldCommand(own.getEndCsn(), toCsn, digest));
    }
    own.addDigest(toCsn, digest);
    peersByName.keySet().forEach(name -> compareDigests(name, toCsn));
  }

  void addPeerDigests(String memberName, ChangeDigests message) {
    if (message.getToCsnsCount() != message.getDigestsCount()) {
      throw new MalformedDataException(
          "%d change digests for %d CSNs"
              .formatted(message.getDigestsCount(), message.getToCsnsCount()));
    }
    PeerDigests peer = peersByName.get(memberName);
    if (peer == null
        || peer.historyId() != message.getHistoryId()
        || peer.digests().getEndCsn() != message.getFromCsn()) {
      peer = new PeerDigests(message.getHistoryId(), new CommandDigests(message.getFromCsn()));
      peersByName.put(memberName, peer);
    }
    for (int index = 0; index < message.getToCsnsCount(); index++) {
      peer.digests().addDigest(message.getToCsns(index), message.getDigests(index));
      compareDigests(memberName, message.getToCsns(index));
    }
    releaseCommands();
  }

  /** Runs {@code action}, perhaps at once, when the commands through {@code csn} are released. */
  void runWhenReleased(long csn, Runnable action) {
    if (isReleased(csn)) {
      action.run();
    } else {
      csnsByAction.put(action, csn);
    }
  }

  void cancelAction(Runnable action) {
    csnsByAction.remove(action);
  }

  void releaseCommands() {
    while (!withheld.isEmpty() && mayRelease(withheld.element())) {
      withheld.remove();
      isDisputed = false;
    }
    if (csnsByAction.isEmpty()) {
      return;
    }
    List<Runnable> dueActions =
        csnsByAction.entrySet().stream()
            .filter(entry -> isReleased(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    dueActions.forEach(csnsByAction::remove);
    dueActions.forEach(Runnable::run);
  }

  private boolean isReleased(long csn) {
    return withheld.isEmpty() || csn <= withheld.element().fromCsn();
  }

  private boolean mayRelease(WithheldCommand command) {
    int abstainingCount = group.oldMemberCount();
    int differingCount = 0;
    for (PeerDigests peer : peersByName.values()) {
      if (peer.historyId() != group.historyId()) {
        continue;
      }
      OptionalLong digest = peer.digests().findDigest(command.toCsn());
      if (digest.isPresent() && digest.getAsLong() == command.digest()) {
        return true;
      }
      differingCount += digest.isPresent() ? 1 : 0;
      abstainingCount += command.toCsn() <= peer.digests().getStartCsn() ? 1 : 0;
    }
    isDisputed |= differingCount >= MIN_DISPUTING_COUNT;
    // A follower executes commands although it reaches only the leader.
    boolean hasOnlyOldPeers =
        group.oldMemberCount() > 0 && group.oldMemberCount() == group.connectedCount();
    return !isDisputed
        && !group.voters().isEmpty()
        && (hasOnlyOldPeers || abstainingCount >= group.voters().size() / 2);
  }

  private OptionalLong findPeerDigest(String memberName, long csn) {
    PeerDigests peer = peersByName.get(memberName);
    return peer == null || peer.historyId() != group.historyId()
        ? OptionalLong.empty()
        : peer.digests().findDigest(csn);
  }

  private void compareDigests(String memberName, long csn) {
    OptionalLong ownDigest = own.findDigest(csn);
    OptionalLong peerDigest = findPeerDigest(memberName, csn);
    if (ownDigest.isEmpty() || peerDigest.isEmpty() || ownDigest.equals(peerDigest)) {
      return;
    }
    mismatches.increment();
    List<String> differingNames =
        group.voters().stream()
            .filter(name -> findPeerDigest(name, csn).equals(peerDigest))
            .toList();
    String description =
        "the changes of the command that ends at CSN %d differ from those of %s"
            .formatted(csn, differingNames);
    LOG.error("{}", description);
    if (differingNames.size() > group.voters().size() / 2) {
      stopNode.accept(new DamagedDataException(description));
    }
  }
}
