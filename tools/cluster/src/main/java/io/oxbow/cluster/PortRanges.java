package io.oxbow.cluster;

import io.oxbow.fleet.ClusterException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Finds and checks ranges of loopback ports by binding them. */
public final class PortRanges {
  private static final int AUTOMATIC_PORT_COUNT = 12_768;

  /** Linux gives these ports to outgoing connections, which could take a stopped node's. */
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MIN_PORT = 1024;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_ATTEMPTS = 200;

  private static final int CLAIMED_BLOCK_PORTS = 32;
  private static final long CLAIM_SECONDS = 120;

  private PortRanges() {}

  /** Returns the first of {@code count} consecutive ports that are free now. */
  public static int findFreeRange(int count) {
    return findFreeRange(count, readFirstEphemeralPort());
  }

  /** Chooses below {@code firstEphemeralPort}, unless that leaves no room. */
  static int findFreeRange(int count, int firstEphemeralPort) {
    int endPort =
        firstEphemeralPort > MIN_PORT + 2 * count
            ? Math.min(firstEphemeralPort, DEFAULT_FIRST_EPHEMERAL_PORT)
            : DEFAULT_FIRST_EPHEMERAL_PORT;
    int firstPort = Math.max(MIN_PORT, endPort - AUTOMATIC_PORT_COUNT);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(firstPort, endPort - count);
      if (findUsedPort(IntStream.range(basePort, basePort + count)).isEmpty()
          && claimRange(basePort, count)) {
        return basePort;
      }
    }
    throw new ClusterException("found no range of " + count + " free ports; name a base port");
  }

  static void checkRangeIsFree(int basePort, int count) {
    if (basePort < MIN_PORT || basePort > MAX_PORT - count + 1) {
      throw new ClusterException(
          "the cluster needs %d ports, so the base port must be between %d and %d, but is %d"
              .formatted(count, MIN_PORT, MAX_PORT - count + 1, basePort));
    }
    OptionalInt usedPort = findUsedPort(IntStream.range(basePort, basePort + count));
    if (usedPort.isPresent()) {
      throw new ClusterException(
          "port %d is in use, and the cluster needs ports %d to %d; free it or choose another base port"
              .formatted(usedPort.getAsInt(), basePort, basePort + count - 1));
    }
  }

  /**
   * Keeps other processes from choosing the range before its nodes have bound it. A claim is a UDP
   * socket on the first port of each block, which does not conflict with the nodes' TCP sockets.
   */
  private static boolean claimRange(int basePort, int count) {
    List<DatagramSocket> claims = new ArrayList<>();
    try {
      for (int port = basePort - basePort % CLAIMED_BLOCK_PORTS;
          port < basePort + count;
          port += CLAIMED_BLOCK_PORTS) {
        claims.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
    } catch (SocketException _) {
      claims.forEach(DatagramSocket::close);
      return false;
    }
    CompletableFuture.delayedExecutor(CLAIM_SECONDS, TimeUnit.SECONDS)
        .execute(() -> claims.forEach(DatagramSocket::close));
    return true;
  }

  private static int readFirstEphemeralPort() {
    try {
      return Integer.parseInt(
          Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2)[0]);
    } catch (IOException _) {
      return DEFAULT_FIRST_EPHEMERAL_PORT;
    }
  }

  private static OptionalInt findUsedPort(IntStream ports) {
    return ports.filter(port -> !isPortFree(port)).findFirst();
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
