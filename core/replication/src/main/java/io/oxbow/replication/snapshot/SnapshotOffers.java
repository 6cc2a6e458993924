package io.oxbow.replication.snapshot;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotRequired;

/** Offers of a snapshot, which also tell a receiver in another history how the two relate. */
public final class SnapshotOffers {
  private SnapshotOffers() {}

  /** {@code restores} are those of {@code target}'s history. */
  public static SnapshotRequired.Builder createOffer(
      Position target, Position receiver, Restores restores) {
    SnapshotRequired.Builder offer = SnapshotRequired.newBuilder().setTarget(target);
    if (receiver.getHistoryId() != 0 && receiver.getHistoryId() != target.getHistoryId()) {
      restores
          .listRecords()
          .forEach(record -> offer.addRestoreRecords(ByteString.copyFrom(record.encode())));
    }
    return offer;
  }

  public static Restores decodeRestores(SnapshotRequired offer) {
    Restores restores = Restores.NONE;
    for (ByteString record : offer.getRestoreRecordsList()) {
      restores = restores.withRecord(record.toByteArray());
    }
    return restores;
  }
}
