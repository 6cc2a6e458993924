package io.oxbow.commit.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.wire.ChangeDigests;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The member hq-1 has executed one command, which ends at CSN 10. */
final class ChangeAgreementTest {
  private static final List<String> VOTERS = List.of("hq-1", "hq-2", "hq-3", "hq-4", "hq-5");
  private static final long HISTORY_ID = 7;
  private static final long OWN_DIGEST = 111;
  private static final long OTHER_DIGEST = 222;

  private final List<DamagedDataException> failures = new ArrayList<>();
  private final ChangeAgreement agreement =
      new ChangeAgreement(0, failures::add, Metrics.DISCARDING);
  private boolean isReleased;

  @BeforeEach
  void executeCommand() {
    agreement.setGroup(new ChangeAgreement.Group(HISTORY_ID, VOTERS, 0, 4));
    agreement.addOwnDigest(10, OWN_DIGEST);
    agreement.runWhenReleased(10, () -> isReleased = true);
    agreement.releaseCommands();
  }

  @Test
  void oneEqualDigestReleasesACommandAlthoughAnotherDiffers() {
    addDigest("hq-2", OTHER_DIGEST);
    assertThat(isReleased).isFalse();
    assertThat(agreement.isDisputed()).isFalse();

    addDigest("hq-3", OWN_DIGEST);
    assertThat(isReleased).isTrue();
  }

  @Test
  void twoDifferingMembersDisputeACommandAndThreeStopTheMember() {
    addDigest("hq-2", OTHER_DIGEST);
    addDigest("hq-3", OTHER_DIGEST);
    assertThat(agreement.isDisputed()).isTrue();
    assertThat(failures).isEmpty();

    addDigest("hq-4", OTHER_DIGEST);
    assertThat(failures).hasSize(1);
    assertThat(isReleased).isFalse();
  }

  @Test
  void anEqualDigestEndsADispute() {
    addDigest("hq-2", OTHER_DIGEST);
    addDigest("hq-3", OTHER_DIGEST);
    addDigest("hq-4", OWN_DIGEST);

    assertThat(agreement.isDisputed()).isFalse();
    assertThat(isReleased).isTrue();
  }

  @Test
  void membersThatDifferFromEachOtherStopNobody() {
    VOTERS.subList(1, 5).forEach(name -> addDigest(name, VOTERS.indexOf(name)));

    assertThat(failures).isEmpty();
    assertThat(isReleased).isFalse();
  }

  @Test
  void aQuorumWithoutDigestsReleasesACommand() {
    startAtCsn("hq-2", 10);
    startAtCsn("hq-3", 9);
    assertThat(isReleased).isFalse();

    startAtCsn("hq-4", 50);
    assertThat(isReleased).isTrue();
  }

  @Test
  void membersOfRelease07Abstain() {
    agreement.setGroup(new ChangeAgreement.Group(HISTORY_ID, VOTERS, 2, 4));
    agreement.releaseCommands();

    assertThat(isReleased).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 2, false", "1, 1, true"})
  void aMemberThatReachesOnlyRelease07ReleasesACommand(
      int oldMemberCount, int connectedCount, boolean isReleaseExpected) {
    agreement.setGroup(
        new ChangeAgreement.Group(HISTORY_ID, VOTERS, oldMemberCount, connectedCount));
    agreement.releaseCommands();

    assertThat(isReleased).isEqualTo(isReleaseExpected);
  }

  @Test
  void aDisputeOutlastsTheDigestsThatCausedIt() {
    addDigest("hq-2", OTHER_DIGEST);
    addDigest("hq-3", OTHER_DIGEST);
    VOTERS.subList(1, 5).forEach(name -> startAtCsn(name, 50));

    assertThat(isReleased).isFalse();
  }

  @Test
  void aDigestOfAnotherHistoryDoesNotCount() {
    agreement.addPeerDigests("hq-2", createMessage(OWN_DIGEST).setHistoryId(8).build());

    assertThat(isReleased).isFalse();
  }

  @Test
  void aMemberThatIsAheadByMoreThanTheRetainedDigestsAbstains() {
    CommandDigests digests = new CommandDigests(0);
    for (long csn = 1; csn <= 3L * CommandDigests.RETAINED_COUNT; csn++) {
      digests.addDigest(csn, csn);
    }
    ChangeDigests message = digests.encodeDigestsAfter(0).setHistoryId(HISTORY_ID).build();
    agreement.addPeerDigests("hq-2", message);
    agreement.addPeerDigests("hq-3", message);

    assertThat(message.getToCsns(0)).isEqualTo(message.getFromCsn() + 1);
    assertThat(message.getDigestsList()).isEqualTo(message.getToCsnsList());
    assertThat(isReleased).isTrue();
  }

  private static ChangeDigests.Builder createMessage(long digest) {
    return ChangeDigests.newBuilder().setHistoryId(HISTORY_ID).addToCsns(10).addDigests(digest);
  }

  private void addDigest(String memberName, long digest) {
    agreement.addPeerDigests(memberName, createMessage(digest).build());
  }

  private void startAtCsn(String memberName, long csn) {
    agreement.addPeerDigests(
        memberName, ChangeDigests.newBuilder().setHistoryId(HISTORY_ID).setFromCsn(csn).build());
  }
}
