package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.LeaderAnnouncement;
import io.oxbow.replication.wire.WatchLeader;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.peer.ReconnectingLink;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Learns of new commit leaders and of silent members, so that a site need not wait for its links to
 * a paused member to time out. Its own link goes to a member that has neither the feed nor the
 * upload, nor the node's queries, so no single failure affects it and one of them. Owned by the
 * main loop.
 */
public final class LeaderWatch implements MessageLink.Handler {
  private final SiteIdentity identity;
  private final ReconnectingLink connection;
  private final List<ReconnectingLink> siteConnections;
  private @Nullable ReconnectingLink queryConnection;
  private LeaderAnnouncement announcement = LeaderAnnouncement.getDefaultInstance();

  /** Whether the open link has brought {@link #announcement}, which is outdated otherwise. */
  private boolean isAnnouncementCurrent;

  public LeaderWatch(
      Environment environment,
      SiteIdentity identity,
      ReconnectingLink feedConnection,
      ReconnectingLink uploadConnection) {
    this.identity = identity;
    siteConnections = List.of(feedConnection, uploadConnection);
    connection =
        new ReconnectingLink(
            environment,
            Channel.FEED,
            this::listCandidateNames,
            identity.siteName().hashCode() + 1,
            this);
  }

  /** Also moves {@code queries} away from silent members. */
  void setQueryConnection(ReconnectingLink queries) {
    queryConnection = queries;
  }

  /** Returns whether the node's query link is in use. */
  boolean hasQueries() {
    return queryConnection != null && queryConnection.isEnabled();
  }

  /** Opens or closes the watch, and checks the links that have moved since the last tick. */
  public void handleTick(boolean isEnabled) {
    connection.setEnabled(isEnabled && identity.commitNodeNames().get().size() > 1);
    MessageLink link = connection.getOpenLink();
    if (link == null || !isAnnouncementCurrent) {
      return;
    }
    leaveSilentMembers(link);
    if (!listCandidateNames().contains(link.getPeerName())) {
      connection.redirect("");
    }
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
    String previousLeaderName = announcement.getLeaderName();
    announcement = message.getLeaderAnnouncement();
    isAnnouncementCurrent = true;
    if (!announcement.getLeaderName().equals(previousLeaderName)) {
      leaveMember(previousLeaderName, link);
    }
    leaveSilentMembers(link);
  }

  @Override
  public void onClose(MessageLink link) {
    isAnnouncementCurrent = false;
  }

  private void leaveSilentMembers(MessageLink link) {
    announcement.getSilentMemberNamesList().forEach(name -> leaveMember(name, link));
  }

  /** The member of the watch's {@code link} is known to be ready and in reach. */
  private void leaveMember(String memberName, MessageLink link) {
    siteConnections.forEach(each -> each.leaveNode(memberName, link.getPeerName()));
    if (queryConnection != null) {
      queryConnection.leaveNode(memberName, link.getPeerName());
    }
  }

  private List<String> listCandidateNames() {
    List<String> names = identity.commitNodeNames().get();
    names = excludeUnlessAll(names, this::hasOpenSiteLink);
    names = excludeUnlessAll(names, announcement.getSilentMemberNamesList()::contains);
    // A first query may be waiting for its link to open.
    names =
        excludeUnlessAll(names, name -> queryConnection != null && queryConnection.hasTarget(name));
    return excludeUnlessAll(names, announcement.getLeaderName()::equals);
  }

  private boolean hasOpenSiteLink(String memberName) {
    return siteConnections.stream()
        .anyMatch(each -> each.getOpenLink() != null && each.hasTarget(memberName));
  }

  private static List<String> excludeUnlessAll(List<String> names, Predicate<String> isExcluded) {
    List<String> remainingNames = names.stream().filter(isExcluded.negate()).toList();
    return remainingNames.isEmpty() ? names : remainingNames;
  }
}
