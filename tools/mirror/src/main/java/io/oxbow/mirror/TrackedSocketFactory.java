package io.oxbow.mirror;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.SocketFactory;

/**
 * Keeps the TCP sockets of one JDBC connection, so that a timer can close them. The driver's {@code
 * abort} closes the TLS socket, which waits for a blocked write. The driver instantiates this class
 * by its name. Thread-safe.
 */
public final class TrackedSocketFactory extends SocketFactory {
  private static final String ID_PROPERTY = "oxbowConnectionId";
  private static final Map<String, List<Socket>> SOCKETS_BY_ID = new ConcurrentHashMap<>();

  private final String connectionId;

  public TrackedSocketFactory(Properties properties) {
    connectionId = properties.getProperty(ID_PROPERTY);
  }

  /** Adds the driver's settings to {@code properties}, and returns the connection's id. */
  static String registerConnection(Properties properties) {
    String connectionId = UUID.randomUUID().toString();
    SOCKETS_BY_ID.put(connectionId, new CopyOnWriteArrayList<>());
    properties.setProperty("socketFactory", TrackedSocketFactory.class.getName());
    properties.setProperty(ID_PROPERTY, connectionId);
    return connectionId;
  }

  /** Closes the connection's sockets without blocking, and refuses it any new one. */
  static void closeSockets(String connectionId) {
    List<Socket> sockets = SOCKETS_BY_ID.remove(connectionId);
    for (Socket socket : sockets == null ? List.<Socket>of() : sockets) {
      try {
        socket.close();
      } catch (IOException _) {
        // The descriptor is released regardless.
      }
    }
  }

  @Override
  public Socket createSocket() throws IOException {
    List<Socket> sockets = SOCKETS_BY_ID.get(connectionId);
    if (sockets == null) {
      throw new IOException("the connection is closed");
    }
    Socket socket = new Socket();
    sockets.add(socket);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  private static UnsupportedOperationException createUnsupportedError() {
    return new UnsupportedOperationException("the driver creates only unconnected sockets");
  }
}
