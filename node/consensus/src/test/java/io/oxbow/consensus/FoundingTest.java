package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.HISTORY_ID;
import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.consensus.wire.Metadata;
import io.oxbow.storage.Disk;
import org.junit.jupiter.api.Test;

/** Groups that are created on one disk, and the history that an empty member joins. */
class FoundingTest {
  private static final String FOUNDER = "commit-0";

  /** The model's variant FOUND_ON_ONE_DISK never starts. */
  @Test
  void groupStartsOnceEveryOtherFounderRunsWithAnEmptyDisk() {
    TestGroup group = createOnOneDisk();
    group.founders.subList(0, 4).forEach(group::startMember);
    group.simulation.runFor(10_000);
    assertThat(group.findLeader()).isEmpty();
    assertThat(group.getStatus(FOUNDER).phase()).hasToString("FOUNDING");

    group.startMember("commit-4");
    group.commitEverywhere(1);
  }

  @Test
  void foundingSurvivesAPowerLossBeforeTheOthersHaveJoined() {
    TestGroup group = createOnOneDisk();
    group.founders.forEach(group::startMember);
    group.simulation.runUntil(() -> hasJoined(group, FOUNDER), TIMEOUT_MILLIS);
    assertThat(hasJoined(group, "commit-1")).isFalse();

    group.founders.forEach(name -> group.getNode(name).crash());
    group.founders.forEach(group::startMember);
    group.commitEverywhere(1);
  }

  /** The model's variant TERM_ZERO_CLEARS_FLAG forks the history here. */
  @Test
  void foundersAtTermZeroAdmitNoWipedMember() {
    TestGroup group = createOnOneDisk();
    group.founders.forEach(group::startMember);
    group.simulation.runUntil(
        () ->
            group.founders.stream()
                .allMatch(name -> group.getStatus(name).phase() == LogStatus.Phase.CATCHING_UP),
        TIMEOUT_MILLIS);
    group.simulation.getNetwork().isolate(group.founders.subList(0, 2));
    group.commitCommands(10);
    assertThat(group.getStatus(FOUNDER).term()).isZero();

    group.getNode("commit-4").pause();
    group.founders.subList(2, 4).forEach(group::restartWithEmptyDisk);
    group.simulation.runFor(3_000);
    group.simulation.getNetwork().healAll();
    group.simulation.runFor(20_000);
    assertThat(group.founders.subList(0, 4)).allMatch(name -> group.getStatus(name).term() == 0);

    group.getNode("commit-4").resume();
    group.commitEverywhere(1);
  }

  @Test
  void wipedMemberDoesNotAdoptASecondGroup() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(20);
    group.getNode(FOUNDER).crash();
    group.getNode(FOUNDER).getDisk().wipe();
    RaftGroup.create(group.getNode(FOUNDER).getDisk(), group.founders, HISTORY_ID + 1, 0);
    group.simulation.getNetwork().isolate(group.founders.subList(0, 2));
    group.startMember(FOUNDER);
    group.restartWithEmptyDisk("commit-1");
    group.simulation.runFor(10_000);
    assertThat(hasJoined(group, "commit-1")).isFalse();

    group.simulation.getNetwork().healAll();
    group.commitEverywhere(1);

    assertThat(group.founders).allMatch(name -> group.getStatus(name).historyId() == HISTORY_ID);
  }

  @Test
  void directoriesOfFormatVersion1OpenWithoutTheFlag() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.founders.forEach(name -> group.getNode(name).crash());
    group.founders.forEach(name -> convertToFormatVersion1(group.getNode(name).getDisk()));

    group.founders.subList(0, 4).forEach(group::startMember);

    group.commitEverywhere(1);
    assertThatThrownBy(
            () -> group.getNode(FOUNDER).getDisk().readSmallFile(DiskLayout.METADATA_FILE, 1))
        .hasMessageContaining("has format version 2");
  }

  @Test
  void groupOfFormatVersion1ThatNeverStartedIsFounded() {
    TestGroup group = createOnOneDisk();
    convertToFormatVersion1(group.getNode(FOUNDER).getDisk());

    group.founders.forEach(group::startMember);

    group.commitEverywhere(1);
  }

  private static void convertToFormatVersion1(Disk disk) {
    Metadata.Builder content = MetadataFile.load(disk).getContent().toBuilder();
    content.clearHasJoined().clearLastForbiddenTerm();
    disk.replaceSmallFile(DiskLayout.METADATA_FILE, 1, content.build().toByteArray());
  }

  private static TestGroup createOnOneDisk() {
    TestGroup group = new TestGroup(1, 5, SMALL_LIMITS);
    group.createOnDisk(FOUNDER);
    return group;
  }

  private static boolean hasJoined(TestGroup group, String name) {
    return group.getStatus(name).historyId() != 0;
  }
}
