package io.oxbow.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Fragment;
import io.oxbow.replication.wire.ResumeOffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Queues the messages of one link, and divides the long ones into fragments. Owned by the link's
 * loop.
 *
 * <p>It keeps nothing for a later link. A protocol that reconnects sends its interrupted message
 * again, and this class skips the bytes that the receiver has offered, if they are equal.
 */
final class FragmentSender {
  /** A message of up to this many fragments travels whole. */
  private static final int MAX_WHOLE_FRAGMENTS = 2;

  private final Queue<byte[]> messages = new ArrayDeque<>();
  private final MessageAge age = new MessageAge();
  private @Nullable ResumeOffer offer;
  private boolean hasSentFragment;

  /** The bytes of the first message that the receiver has, or that are on their way. */
  private int offset;

  private long queuedBytes;

  /**
   * Encodes {@code message} with its payload first, since the other fields may differ when it is
   * sent again. Protobuf merges the two parts when it parses their concatenation.
   */
  static byte[] encodeResumably(Envelope message) {
    if (message.getSerializedSize() <= MAX_WHOLE_FRAGMENTS * LinkMeter.MIN_FRAGMENT_BYTES) {
      return message.toByteArray();
    }
    Envelope.Builder payload = Envelope.newBuilder();
    Envelope.Builder header = message.toBuilder();
    switch (message.getBodyCase()) {
      case FRAME -> {
        payload.getFrameBuilder().addAllChunks(message.getFrame().getChunksList());
        header.getFrameBuilder().clearChunks();
      }
      case SNAPSHOT_CHUNK -> {
        payload.getSnapshotChunkBuilder().setEffects(message.getSnapshotChunk().getEffects());
        header.getSnapshotChunkBuilder().clearEffects();
      }
      case UPLOAD -> {
        ByteString entries = message.getUpload().getBlock().getPayload();
        payload.getUploadBuilder().getBlockBuilder().setPayload(entries);
        header.getUploadBuilder().getBlockBuilder().clearPayload();
      }
      case BLOCK -> {
        payload.getBlockBuilder().setPayload(message.getBlock().getPayload());
        header.getBlockBuilder().clearPayload();
      }
      default -> {
        return message.toByteArray();
      }
    }
    return payload.build().toByteString().concat(header.build().toByteString()).toByteArray();
  }

  void setOffer(ResumeOffer received) {
    offer = hasSentFragment ? null : received;
  }

  void addMessage(byte[] message) {
    messages.add(message);
    queuedBytes += message.length;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  MessageAge getAge() {
    return age;
  }

  /** Removes and returns the next encoded envelope: a whole message, or a fragment of one. */
  byte[] takeEnvelope(int fragmentBytes, long nowMillis) {
    byte[] message = messages.element();
    int skippedBytes = countOfferedBytes(message);
    if (offset == 0 && skippedBytes == 0 && message.length <= MAX_WHOLE_FRAGMENTS * fragmentBytes) {
      queuedBytes -= message.length;
      return messages.remove();
    }
    offer = null;
    hasSentFragment = true;
    offset += skippedBytes;
    int byteCount = Math.min(fragmentBytes, message.length - offset);
    Fragment.Builder fragment =
        Fragment.newBuilder()
            .setContinuesOffer(skippedBytes > 0)
            .setData(UnsafeByteOperations.unsafeWrap(message, offset, byteCount))
            .setIsLast(offset + byteCount == message.length);
    offset += byteCount;
    queuedBytes -= skippedBytes + byteCount;
    if (fragment.getIsLast()) {
      messages.remove();
      offset = 0;
    }
    age.recordFragment(fragment, nowMillis);
    return Envelope.newBuilder().setFragment(fragment).build().toByteArray();
  }

  private int countOfferedBytes(byte[] message) {
    if (offer == null) {
      return 0;
    }
    int byteCount = offer.getByteCount();
    boolean isPrefix =
        byteCount > 0
            && byteCount < message.length
            && FragmentReceiver.describePrefix(
                    UnsafeByteOperations.unsafeWrap(message, 0, byteCount))
                .equals(offer);
    return isPrefix ? byteCount : 0;
  }
}
