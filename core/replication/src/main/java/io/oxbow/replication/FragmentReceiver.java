package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Fragment;
import io.oxbow.replication.wire.ResumeOffer;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Joins the fragments that arrive on one link into messages. Owned by the link's loop. */
final class FragmentReceiver {
  private final PartialMessages partialMessages;
  private final String sender;
  private final MessageAge age = new MessageAge();

  /** What an earlier link brought, until this link's first fragment continues or replaces it. */
  private ByteString offeredPrefix;

  private ByteString prefix = ByteString.EMPTY;

  /** {@code sender} is the key of this link's message in {@code partialMessages}. */
  FragmentReceiver(PartialMessages partialMessages, String sender) {
    this.partialMessages = partialMessages;
    this.sender = sender;
    offeredPrefix = partialMessages.getPrefix(sender);
  }

  /** Returns the offer to send at the start of the link, or null if there is nothing to resume. */
  @Nullable ResumeOffer createOffer() {
    return offeredPrefix.isEmpty() ? null : describePrefix(offeredPrefix);
  }

  static ResumeOffer describePrefix(ByteString prefix) {
    var digest = Sha256.createDigest();
    prefix.asReadOnlyByteBufferList().forEach(digest::update);
    return ResumeOffer.newBuilder()
        .setByteCount(prefix.size())
        .setSha256(ByteString.copyFrom(digest.digest()))
        .build();
  }

  int getPrefixBytes() {
    return prefix.size();
  }

  MessageAge getAge() {
    return age;
  }

  /** Returns the message that {@code fragment} completes, or null. */
  @Nullable ByteString addFragment(Fragment fragment, long nowMillis) {
    if (fragment.getContinuesOffer()) {
      if (offeredPrefix.isEmpty()) {
        throw new MalformedDataException("a fragment continues an offer that is not open");
      }
      prefix = offeredPrefix;
      partialMessages.recordResumption(prefix.size());
    } else if (!offeredPrefix.isEmpty()) {
      partialMessages.recordDiscard();
    }
    offeredPrefix = ByteString.EMPTY;
    if (fragment.getData().size() > Link.MAX_MESSAGE_BYTES - prefix.size()) {
      throw new MalformedDataException(
          "the fragments of a message exceed " + Link.MAX_MESSAGE_BYTES + " bytes");
    }
    age.recordFragment(fragment, nowMillis);
    ByteString joined = prefix.concat(fragment.getData());
    if (fragment.getIsLast()) {
      prefix = ByteString.EMPTY;
      partialMessages.recordCompletion(sender);
      return joined;
    }
    prefix = joined;
    partialMessages.putPrefix(sender, prefix);
    return null;
  }

  void close() {
    partialMessages.dropOldest();
  }
}
