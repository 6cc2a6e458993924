package io.oxbow.consensus;

import io.oxbow.consensus.wire.Group;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Metadata;
import io.oxbow.storage.Disk;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A member's small durable state. Every update is atomic and synced. Owned by the Raft loop. */
final class MetadataFile {
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 2;

  private final Disk disk;
  private Metadata content;

  private MetadataFile(Disk disk, Metadata content) {
    this.disk = disk;
    this.content = content;
  }

  /** Returns null if the file is absent. */
  static @Nullable MetadataFile load(Disk disk) {
    byte[] bytes =
        disk.readSmallFile(DiskLayout.METADATA_FILE, OLDEST_FORMAT_VERSION, FORMAT_VERSION);
    return bytes == null
        ? null
        : new MetadataFile(disk, WireFormat.parse(Metadata.parser(), bytes, 0));
  }

  /** Creates the file of a founder, which holds the state that the history starts from. */
  static void createWithGroup(Disk disk, Group group) {
    new MetadataFile(disk, Metadata.getDefaultInstance())
        .update(metadata -> startHistory(metadata, group, group.getBaseIndex()));
  }

  /** Creates the file of an empty directory. */
  static MetadataFile createWithoutGroup(Disk disk, RandomGenerator random) {
    MetadataFile file = new MetadataFile(disk, Metadata.getDefaultInstance());
    file.update(metadata -> metadata.setDirectoryId(random.nextLong(1, Long.MAX_VALUE)));
    return file;
  }

  /**
   * Records {@code group}, which a member without state has learned from a peer.
   *
   * @param isFounder whether the founding named this directory, which has then forgotten nothing
   */
  void joinGroup(Group group, boolean isFounder) {
    update(
        metadata ->
            startHistory(metadata.clear().setHasJoined(true).setLogLost(!isFounder), group, 0));
  }

  void completeFounding(Group group) {
    update(metadata -> metadata.setGroup(group).setHasJoined(true));
  }

  /** In a file of version 1, another member's incarnation shows that the founding is complete. */
  boolean hasJoined() {
    return content.getHasJoined() || content.getIncarnationsCount() > 1;
  }

  Metadata getContent() {
    return content;
  }

  /** Returns whether the group has no other member that could repair this one. */
  boolean hasSoleVoter() {
    return content.getBase().getMembership().getVotersCount() == 1;
  }

  void update(Consumer<Metadata.Builder> change) {
    Metadata.Builder builder = content.toBuilder();
    change.accept(builder);
    Metadata updated = builder.build();
    disk.replaceSmallFile(DiskLayout.METADATA_FILE, FORMAT_VERSION, updated.toByteArray());
    content = updated;
  }

  private static void startHistory(Metadata.Builder metadata, Group group, long baseIndex) {
    // Term 0 is reserved for the empty log, so restored state counts as the work of term 1.
    int term = baseIndex == 0 ? 0 : 1;
    LogBase.Builder base =
        LogBase.newBuilder()
            .setIndex(baseIndex)
            .setTerm(term)
            .setMembership(Membership.newBuilder().addAllVoters(group.getFoundersList()));
    metadata.setGroup(group).setTerm(term).setBase(base);
  }
}
