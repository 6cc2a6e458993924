package io.oxbow.systemtests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Forwards TCP connections to a loopback port. It stops reading from the first one whose client
 * sends over {@code maxByteCount}, and leaves that one open.
 */
final class StallingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicBoolean hasStalled = new AtomicBoolean();

  StallingProxy(int targetPort, long maxByteCount) throws IOException {
    listener.setReceiveBufferSize(16_384);
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Thread.startVirtualThread(() -> acceptConnections(targetPort, maxByteCount));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  boolean hasStalled() {
    return hasStalled.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(int targetPort, long maxByteCount) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> forwardBytes(client, server, maxByteCount));
        Thread.startVirtualThread(() -> forwardBytes(server, client, Long.MAX_VALUE));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, long maxByteCount) {
    byte[] buffer = new byte[4096];
    long byteCount = 0;
    try {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        byteCount += length;
        if (byteCount > maxByteCount && hasStalled.compareAndSet(false, true)) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
      target.shutdownOutput();
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }
}
