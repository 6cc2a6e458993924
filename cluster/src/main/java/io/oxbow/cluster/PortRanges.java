package io.oxbow.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks ranges of loopback ports by binding them. */
public final class PortRanges {
  private static final int FIRST_AUTOMATIC_PORT = 20_000;

  /** Linux gives ports from here on to outgoing connections, which could take a stopped node's. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MIN_PORT = 1024;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_ATTEMPTS = 200;

  private PortRanges() {}

  /** Returns the first of {@code count} consecutive ports that are free now. */
  public static int findFreeRange(int count) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current().nextInt(FIRST_AUTOMATIC_PORT, FIRST_EPHEMERAL_PORT - count);
      if (findUsedPort(IntStream.range(basePort, basePort + count)).isEmpty()) {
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
