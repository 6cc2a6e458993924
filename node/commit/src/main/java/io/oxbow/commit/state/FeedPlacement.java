package io.oxbow.commit.state;

import java.util.List;

/** What the leader can do about one member's feeds. Any thread may use it. */
public interface FeedPlacement {
  int getFeedCount();

  /** Asks the subscribers, except those that receive a snapshot, to move to {@code memberNames}. */
  void redirectSites(List<String> memberNames);

  /** Offers {@code memberName} to the subscriber that has gone longest without an offer. */
  void offerMove(String memberName);
}
