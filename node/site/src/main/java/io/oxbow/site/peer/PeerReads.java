package io.oxbow.site.peer;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.QueryReply;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.QueryClient;
import io.oxbow.service.QueryServer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Lets the nodes of a site answer each other's tentative reads, and take each other's writes.
 * During a long rebase, a node cannot publish its peers' new writes, but the peer that issued a
 * token covers it. The reads have links of their own, so that no page delays an acknowledgement.
 * Owned by the main loop.
 */
public final class PeerReads {
  private final Environment environment;
  private final List<PeerState> sitePeers;
  private final Supplier<OptionalLong> unprotectedAfterCsn;
  private final BiConsumer<Long, Runnable> onUnprotected;
  private final Map<String, QueryLink> linksByPeer = new LinkedHashMap<>();

  /**
   * A reply may hold a verdict that this node lacks, so it carries the peer's unprotected mark.
   *
   * @param unprotectedAfterCsn this node's mark
   * @param onUnprotected see {@link QueryLink#setUnprotectedListener}
   */
  public PeerReads(
      Environment environment,
      List<PeerState> sitePeers,
      Supplier<OptionalLong> unprotectedAfterCsn,
      BiConsumer<Long, Runnable> onUnprotected) {
    this.unprotectedAfterCsn = unprotectedAfterCsn;
    this.onUnprotected = onUnprotected;
    this.environment = environment;
    this.sitePeers = sitePeers;
  }

  /** Returns the site's other nodes that are ready. Each refuses a token that it does not cover. */
  public List<QueryClient> listServices() {
    return sitePeers.stream()
        .filter(PeerState::isServing)
        .map(peer -> new QueryClient(getLink(peer.getIdentity().name())))
        .toList();
  }

  /** Answers the peers' queries with {@code server}. */
  public void listen(QueryServer server) {
    MessageLink.listen(
        environment,
        environment.getMainLoop(),
        MessageLink.Timeouts.DEFAULT,
        Channel.PEER_READS,
        _ -> new QueryHandler(server));
  }

  public void handleTick(long elapsedMillis) {
    linksByPeer.values().forEach(link -> link.handleTick(elapsedMillis));
  }

  private QueryLink getLink(String peerName) {
    return linksByPeer.computeIfAbsent(peerName, this::createLink);
  }

  private QueryLink createLink(String peerName) {
    QueryLink link =
        new QueryLink(
            environment, Channel.PEER_READS, () -> List.of(peerName), 0, () -> isServing(peerName));
    link.setUnprotectedListener(onUnprotected);
    return link;
  }

  private boolean isServing(String peerName) {
    return sitePeers.stream()
        .anyMatch(peer -> peer.getIdentity().name().equals(peerName) && peer.isServing());
  }

  private boolean isFromSitePeer(MessageLink link) {
    return sitePeers.stream()
        .map(PeerState::getIdentity)
        .anyMatch(
            peer ->
                peer.name().equals(link.getPeerName()) && peer.site().equals(link.getPeerSite()));
  }

  private final class QueryHandler implements MessageLink.Handler {
    private final QueryServer server;

    QueryHandler(QueryServer server) {
      this.server = server;
    }

    @Override
    public void onOpen(MessageLink link) {}

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (!message.hasQuery() || !isFromSitePeer(link)) {
        throw new MalformedDataException(
            message.getBodyCase() + " from " + link.getPeerName() + " is not a site peer's query");
      }
      server.answerQuery(
          link.getPeerSite(),
          message.getQuery().getPayload().toByteArray(),
          payload -> {
            byte[] limited = QueryServer.limitReply(payload, link.getQueuedBytes());
            QueryReply.Builder reply =
                QueryReply.newBuilder()
                    .setQueryId(message.getQuery().getQueryId())
                    .setPayload(UnsafeByteOperations.unsafeWrap(limited));
            unprotectedAfterCsn.get().ifPresent(reply::setUnprotectedAfterCsn);
            link.send(Envelope.newBuilder().setQueryReply(reply));
          });
    }

    @Override
    public void onClose(MessageLink link) {}
  }
}
