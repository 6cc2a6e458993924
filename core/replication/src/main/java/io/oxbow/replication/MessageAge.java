package io.oxbow.replication;

import io.oxbow.replication.wire.FragmentOrBuilder;

/** How long one direction of a link has worked on its current message. */
final class MessageAge {
  private boolean isInMessage;
  private boolean isResumed;
  private long firstMillis;
  private long lastMillis;

  void recordFragment(FragmentOrBuilder fragment, long nowMillis) {
    if (!isInMessage) {
      firstMillis = nowMillis;
      isResumed = fragment.getContinuesOffer();
    }
    lastMillis = nowMillis;
    isInMessage = !fragment.getIsLast();
  }

  /** Returns 0 between messages, and {@link Long#MAX_VALUE} for one that an earlier link began. */
  long getMillis() {
    if (!isInMessage) {
      return 0;
    }
    return isResumed ? Long.MAX_VALUE : lastMillis - firstMillis;
  }
}
