package io.oxbow.commit.state;

import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps a link of one channel open to every other member. Owned by one loop. */
public final class MemberLinks implements MessageLink.Handler {
  private static final long CONNECT_INTERVAL_MILLIS = 500;

  private final EventLoop loop;
  private final String nodeName;
  private final ReplicatedLog log;
  private final Function<String, MessageLink> connector;
  private final BiConsumer<MessageLink, Envelope> receiver;
  private final Map<String, MessageLink> outgoingLinks = new LinkedHashMap<>();
  private Consumer<MessageLink> openListener = _ -> {};

  /** {@code receiver} gets the messages of every link that has this object as its handler. */
  public MemberLinks(
      Environment environment,
      EventLoop loop,
      MessageLink.Timeouts timeouts,
      Channel channel,
      String nodeName,
      ReplicatedLog log,
      BiConsumer<MessageLink, Envelope> receiver) {
    this.loop = loop;
    this.nodeName = nodeName;
    this.log = log;
    this.receiver = receiver;
    connector = name -> MessageLink.connect(environment, loop, timeouts, name, channel, this);
  }

  /** Call it before {@link #start}, and before this object handles a link. */
  public void setOpenListener(Consumer<MessageLink> listener) {
    openListener = listener;
  }

  /** Starts to connect. Any thread may call it. */
  public void start() {
    loop.execute(this::updateLinks);
  }

  /** Sends an encoded envelope on each open link with at most {@code maxQueuedBytes} queued. */
  public void broadcastEnvelope(byte[] envelope, long maxQueuedBytes) {
    for (MessageLink link : outgoingLinks.values()) {
      if (link.getQueuedBytes() <= maxQueuedBytes) {
        link.sendEncoded(envelope);
      }
    }
  }

  /** Returns the open links of {@code protocol} with at most {@code maxQueuedBytes} queued. */
  public List<MessageLink> listLinks(int protocol, long maxQueuedBytes) {
    return outgoingLinks.values().stream()
        .filter(
            link ->
                link.isOpen()
                    && link.hasProtocol(protocol)
                    && link.getQueuedBytes() <= maxQueuedBytes)
        .toList();
  }

  @Override
  public void onOpen(MessageLink link) {
    openListener.accept(link);
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    receiver.accept(link, message);
  }

  @Override
  public void onClose(MessageLink link) {
    outgoingLinks.values().remove(link);
  }

  private void updateLinks() {
    LogStatus status = log.getStatus();
    List<String> peerNames = new ArrayList<>(status.voters());
    peerNames.addAll(status.learners());
    peerNames.remove(nodeName);
    peerNames.forEach(peerName -> outgoingLinks.computeIfAbsent(peerName, connector));
    outgoingLinks.forEach(
        (peerName, link) -> {
          if (!peerNames.contains(peerName)) {
            link.close();
          }
        });
    loop.schedule(CONNECT_INTERVAL_MILLIS, this::updateLinks);
  }
}
