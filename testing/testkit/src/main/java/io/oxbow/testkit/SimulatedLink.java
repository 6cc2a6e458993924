package io.oxbow.testkit;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.testkit.SimulatedNetwork.Route;
import io.oxbow.testkit.SimulatedNetwork.Transmitter;
import io.oxbow.testkit.SimulatedSockets.Binding;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the packets that it has sent and the other has not received. */
final class SimulatedLink implements Link {
  /** What the two kernels hold before the sender sees a queue. */
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;

  private final Simulation simulation;
  private final String nodeName;
  private final String peerName;
  private final Channel channel;
  private final Route route;
  private final Queue<Packet> packets = new ArrayDeque<>();
  private @Nullable SimulatedLink peer;
  private @Nullable Binding binding;
  private Transmitter transmitter = new Transmitter();
  private long unconsumedBytes;
  private boolean deliveryScheduled;

  /** Incremented to cancel the scheduled delivery. */
  private long deliveryEpoch;

  /** The connection has ended at this end's kernel. */
  private boolean disconnected;

  /** The listener gets no further message. */
  private boolean closed;

  SimulatedLink(Simulation simulation, String nodeName, String peerName, Channel channel) {
    this.simulation = simulation;
    this.channel = channel;
    this.nodeName = nodeName;
    this.peerName = peerName;
    route = simulation.getNetwork().getRoute(nodeName, peerName);
  }

  @Override
  public String getPeerName() {
    return peerName;
  }

  @Override
  public String getPeerSite() {
    return simulation.getNode(peerName).getSite();
  }

  @Override
  public String getPeerCredentialId() {
    return "certificate-of-" + peerName;
  }

  @Override
  public boolean isRemote() {
    return !getPeerSite().equals(simulation.getNode(nodeName).getSite());
  }

  @Override
  public int getProtocolVersion() {
    return Math.min(
        simulation.getNode(nodeName).getProtocolVersion(),
        simulation.getNode(peerName).getProtocolVersion());
  }

  @Override
  public void send(byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of " + message.length + " bytes exceeds the limit of " + MAX_MESSAGE_BYTES);
    }
    simulation
        .getNetwork()
        .getInterceptor(channel)
        .interceptMessage(message, this::transmitMessage);
  }

  private void transmitMessage(byte[] message) {
    if (!disconnected) {
      unconsumedBytes += message.length;
      simulation.addToTrace(Arrays.hashCode(message));
      sendPacket(message.length, other -> other.receiveMessage(this, message));
    }
  }

  @Override
  public long getQueuedBytes() {
    return disconnected ? 0 : Math.max(0, unconsumedBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public long getPartialMessageBytes() {
    Packet packet = peer == null || peer.route.isCut() ? null : peer.packets.peek();
    if (packet == null || packet.transmissionNanos() == 0) {
      return 0;
    }
    double missingShare =
        (double) (packet.arrivalNanos() - simulation.getNowNanos()) / packet.transmissionNanos();
    return (long) (packet.byteCount() * (1 - Math.clamp(missingShare, 0, 1)));
  }

  @Override
  public long getHandshakeRoundTripMillis() {
    return 2 * route.getDelayMillis();
  }

  @Override
  public void close() {
    closed = true;
    if (!disconnected) {
      sendClose();
      disconnect();
    }
  }

  void bindTo(Binding binding) {
    this.binding = binding;
    binding.sockets().addLink(this);
  }

  void startHandshake() {
    peer =
        new SimulatedLink(simulation, /* nodeName= */ peerName, /* peerName= */ nodeName, channel);
    peer.peer = this;
    sendPacket(0, SimulatedLink::acceptConnection);
  }

  /** Ends the connection here, losing what is in flight, and without telling the other end. */
  void abort() {
    packets.clear();
    disconnect();
  }

  void sendClose() {
    sendPacket(0, SimulatedLink::abort);
  }

  /** Reschedules the queued packets after the removal of the route's bandwidth limit. */
  void removeTransmissionDelays() {
    transmitter = new Transmitter();
    long nowNanos = simulation.getNowNanos();
    for (int remainingCount = packets.size(); remainingCount > 0; remainingCount--) {
      Packet packet = packets.remove();
      long arrivalNanos = Math.min(packet.arrivalNanos(), nowNanos + route.drawDelayNanos());
      packets.add(new Packet(arrivalNanos, 0, packet.byteCount(), packet.onArrival()));
    }
    deliveryEpoch++;
    deliveryScheduled = false;
    scheduleDelivery();
  }

  private void acceptConnection() {
    SimulatedProcess process = simulation.getNode(nodeName).getProcess();
    Binding listener = process == null ? null : process.getSockets().getListener(channel);
    if (listener == null) {
      disconnected = true;
      sendResetIfPowered();
      return;
    }
    bindTo(listener);
    sendPacket(0, SimulatedLink::reportOpen);
    reportOpen();
  }

  private void reportOpen() {
    notifyListener(listener -> listener.onOpen(this));
  }

  private void receiveMessage(SimulatedLink sender, byte[] message) {
    if (disconnected) {
      sendResetIfPowered();
      return;
    }
    notifyListener(
        listener -> {
          sender.unconsumedBytes -= message.length;
          listener.onMessage(this, message.clone());
        });
  }

  private void sendResetIfPowered() {
    if (packets.isEmpty() && simulation.getNode(nodeName).isPowered()) {
      sendClose();
    }
  }

  private void notifyListener(Consumer<LinkListener> event) {
    Binding target = binding;
    if (target != null && !disconnected) {
      target
          .loop()
          .execute(
              () -> {
                if (!closed) {
                  event.accept(target.listener());
                }
              });
    }
  }

  private void disconnect() {
    Binding target = binding;
    if (target != null && !disconnected) {
      target.sockets().removeLink(this);
      target.loop().execute(() -> target.listener().onClose(this));
    }
    disconnected = true;
  }

  private void sendPacket(int byteCount, Consumer<SimulatedLink> onArrival) {
    long transmissionNanos = route.recordMessage(byteCount);
    if (transmissionNanos > 0) {
      route.addThrottledLink(this);
    }
    long sentNanos =
        route.selectTransmitter(transmitter).addPacket(simulation.getNowNanos(), transmissionNanos);
    packets.add(
        new Packet(sentNanos + route.drawDelayNanos(), transmissionNanos, byteCount, onArrival));
    scheduleDelivery();
  }

  private void scheduleDelivery() {
    Packet first = packets.peek();
    if (first != null && !deliveryScheduled) {
      deliveryScheduled = true;
      long epoch = deliveryEpoch;
      simulation.scheduleNanos(
          first.arrivalNanos() - simulation.getNowNanos(), () -> deliverFirstPacket(epoch));
    }
  }

  private void deliverFirstPacket(long epoch) {
    if (epoch != deliveryEpoch) {
      return;
    }
    if (route.isCut()) {
      route.runAfterHeal(() -> deliverFirstPacket(epoch));
      return;
    }
    deliveryScheduled = false;
    Packet first = packets.peek();
    if (first != null && peer != null && first.arrivalNanos() <= simulation.getNowNanos()) {
      packets.remove().onArrival().accept(peer);
    }
    scheduleDelivery();
  }

  private record Packet(
      long arrivalNanos,
      long transmissionNanos,
      int byteCount,
      Consumer<SimulatedLink> onArrival) {}
}
