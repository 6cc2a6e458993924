package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.site.log.CommitLog;
import io.oxbow.storage.DamagedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes consecutive frames to the committed store, a bounded part at a time. A frame can hold a
 * whole flush unit, whose decoded effects would outlive young collections. Several parts are one
 * {@linkplain CommittedStore#startInstallation installation}: no view shows them before the last,
 * and a restart writes them again from the commit log. One thread at a time uses an instance.
 */
final class FrameParts {
  /** Starts the installation's recovery data. That of a snapshot starts with a version from 1. */
  private static final int RECOVERY_TAG = 0;

  private static final Comparator<Effect> BY_KEY =
      (first, second) -> first.key().compareTo(second.key());

  private final CommittedStore store;
  private final long partBytes;
  private final ArrayDeque<ByteString> chunks = new ArrayDeque<>();
  private final Position target;
  private long remainingBytes;
  private CommittedStore.@Nullable Installation installation;

  /** Reads the frames after the store's CSN: through {@code maxCsn}, or about {@code maxBytes}. */
  FrameParts(
      CommittedStore store, CommitLog commitLog, long maxCsn, long maxBytes, long partBytes) {
    this.store = store;
    this.partBytes = partBytes;
    long csn = store.getPosition().getCsn();
    for (long byteCount = 0; csn < maxCsn && byteCount < maxBytes; ) {
      Frame frame = Objects.requireNonNull(commitLog.readFrameAfter(csn));
      chunks.addAll(frame.getChunksList());
      byteCount += frame.getSerializedSize();
      csn = frame.getToCsn();
    }
    remainingBytes = chunks.stream().mapToLong(ByteString::size).sum();
    target = store.getPosition().toBuilder().setCsn(csn).build();
  }

  /** Returns whether a crash has left only some parts in {@code store}. */
  static boolean isInterrupted(CommittedStore store) {
    byte[] recoveryData = store.getUnfinishedInstallation();
    return recoveryData != null && recoveryData[0] == RECOVERY_TAG;
  }

  /** Completes the frames that a crash has interrupted, if any. */
  static void recoverParts(CommittedStore store, CommitLog commitLog, long partBytes) {
    if (!isInterrupted(store)) {
      return;
    }
    ByteReader input = new ByteReader(Objects.requireNonNull(store.getUnfinishedInstallation()));
    input.skip(1);
    long targetCsn = input.readVarint();
    if (commitLog.getDurableCsn() < targetCsn) {
      throw new DamagedDataException(
          "the store has parts of the frames through CSN %d, but the commit log ends at CSN %d"
              .formatted(targetCsn, commitLog.getDurableCsn()));
    }
    FrameParts parts = new FrameParts(store, commitLog, targetCsn, Long.MAX_VALUE, partBytes);
    parts.installation = parts.startInstallation();
    do {
      var _ = parts.writeNextPart();
    } while (!parts.isFinished());
  }

  long getTargetCsn() {
    return target.getCsn();
  }

  long getRemainingBytes() {
    return remainingBytes;
  }

  /** Returns whether the part that was just written was the last. */
  boolean isFinished() {
    return chunks.isEmpty();
  }

  /** Writes the next part, and returns its effects. Frames without chunks have one empty part. */
  List<Effect> writeNextPart() {
    List<ByteString> part = new ArrayList<>();
    // A short rest joins this part, so that frames of little more than partBytes are one write.
    long restBytes = remainingBytes - partBytes < partBytes / 2 ? 0 : remainingBytes - partBytes;
    while (remainingBytes > restBytes) {
      part.add(chunks.remove());
      remainingBytes -= part.getLast().size();
    }
    List<Effect> effects = decodeLastEffects(part);
    if (installation == null && isFinished()) {
      store.apply(effects, target);
    } else {
      installation = installation == null ? startInstallation() : installation;
      installation.applyEffects(effects, target, isFinished());
    }
    return effects;
  }

  private CommittedStore.Installation startInstallation() {
    ByteWriter recoveryData = new ByteWriter(16);
    recoveryData.writeByte(RECOVERY_TAG);
    recoveryData.writeVarint(target.getCsn());
    return store.startInstallation(recoveryData.toByteArray());
  }

  /**
   * Returns the last effect of each record in key order, in which the store inserts them fastest.
   * All effects on internal partitions follow in their own order, since the catalog and the
   * verdicts depend on their whole sequence.
   */
  private static List<Effect> decodeLastEffects(List<ByteString> chunks) {
    List<Effect> recordEffects = new ArrayList<>();
    List<Effect> internalEffects = new ArrayList<>();
    for (ByteString chunk : chunks) {
      for (Effect effect : EffectChunks.decode(chunk)) {
        (effect.key().isInternal() ? internalEffects : recordEffects).add(effect);
      }
    }
    // The sort is stable, and only merges runs: each chunk is in key order.
    recordEffects.sort(BY_KEY);
    List<Effect> effects = new ArrayList<>(recordEffects.size() + internalEffects.size());
    for (Effect effect : recordEffects) {
      if (!effects.isEmpty() && effects.getLast().key().equals(effect.key())) {
        effects.removeLast();
      }
      effects.add(effect);
    }
    effects.addAll(internalEffects);
    return effects;
  }
}
