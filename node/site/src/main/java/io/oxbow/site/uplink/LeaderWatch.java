package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.WatchLeader;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.peer.ReconnectingLink;
import java.util.List;

/**
 * Learns of each new commit leader from a follower, so that a site need not wait for its links to a
 * paused leader to time out. It has a link of its own, because the feed may come from that leader.
 * Owned by the main loop.
 */
public final class LeaderWatch implements MessageLink.Handler {
  private final SiteIdentity identity;
  private final ReconnectingLink connection;
  private final ReconnectingLink feedConnection;
  private final ReconnectingLink uploadConnection;
  private String leaderName = "";

  public LeaderWatch(
      Environment environment,
      SiteIdentity identity,
      ReconnectingLink feedConnection,
      ReconnectingLink uploadConnection) {
    this.identity = identity;
    this.feedConnection = feedConnection;
    this.uploadConnection = uploadConnection;
    connection =
        new ReconnectingLink(
            environment,
            Channel.FEED,
            identity.commitNodeNames(),
            identity.siteName().hashCode() + 1,
            this);
  }

  public void setEnabled(boolean enabled) {
    connection.setEnabled(enabled && identity.commitNodeNames().get().size() > 1);
  }

  @Override
  public void onOpen(MessageLink link) {
    link.send(Envelope.newBuilder().setWatchLeader(WatchLeader.getDefaultInstance()));
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (!message.hasLeaderAnnouncement()) {
      throw new MalformedDataException(message.getBodyCase() + " on a leader watch link");
    }
    String previousLeaderName = leaderName;
    leaderName = message.getLeaderAnnouncement().getLeaderName();
    for (ReconnectingLink siteLink : List.of(feedConnection, uploadConnection)) {
      if (!leaderName.equals(previousLeaderName) && siteLink.hasTarget(previousLeaderName)) {
        siteLink.switchTarget(link.getPeerName());
      }
    }
    if (leaderName.equals(link.getPeerName())) {
      connection.redirect("");
    }
  }

  @Override
  public void onClose(MessageLink link) {}
}
