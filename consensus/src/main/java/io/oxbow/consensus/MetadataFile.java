package io.oxbow.consensus;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.consensus.wire.Group;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Metadata;
import io.oxbow.storage.Disk;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member's small durable state. Every update is atomic and synced. Owned by the Raft loop. */
final class MetadataFile {
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private Metadata content;

  private MetadataFile(Disk disk, Metadata content) {
    this.disk = disk;
    this.content = content;
  }

  /** Returns null if the disk belongs to no group. */
  static @Nullable MetadataFile load(Disk disk) {
    byte[] bytes = disk.readSmallFile(DiskLayout.METADATA_FILE, FORMAT_VERSION);
    return bytes == null
        ? null
        : new MetadataFile(disk, WireFormat.parse(Metadata.parser(), bytes, 0));
  }

  /** Creates the file of a founder, which holds the state that the history starts from. */
  @CanIgnoreReturnValue
  static MetadataFile createWithState(Disk disk, Group group) {
    return create(disk, group, group.getBaseIndex());
  }

  /** Creates the file of a member that has learned {@code group} from a peer. */
  static MetadataFile createWithoutState(Disk disk, Group group) {
    return create(disk, group, 0);
  }

  private static MetadataFile create(Disk disk, Group group, long baseIndex) {
    // Term 0 is reserved for the empty log, so restored state counts as the work of term 1.
    int term = baseIndex == 0 ? 0 : 1;
    LogBase.Builder base =
        LogBase.newBuilder()
            .setIndex(baseIndex)
            .setTerm(term)
            .setMembership(Membership.newBuilder().addAllVoters(group.getFoundersList()));
    MetadataFile file = new MetadataFile(disk, Metadata.getDefaultInstance());
    boolean logLost = disk.exists(DiskLayout.DAMAGED_LOG_DIRECTORY);
    file.update(
        metadata -> metadata.setGroup(group).setTerm(term).setBase(base).setLogLost(logLost));
    return file;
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
}
