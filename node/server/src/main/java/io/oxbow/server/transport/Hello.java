package io.oxbow.server.transport;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;

/**
 * The first message of a link, from the node that connects. It starts with the lowest {@link
 * LinkProtocol} version of its sender and ends with the highest. Protocol 6 has no such last byte,
 * and ignores it. The answer is a {@link HelloReply}.
 */
public record Hello(
    String clusterId, Channel channel, String sourceName, String targetName, int maxVersion) {
  /** The limit on a message until the handshake has succeeded. */
  static final int MAX_BYTES = 4096;

  public Hello(String clusterId, Channel channel, String sourceName, String targetName) {
    this(clusterId, channel, sourceName, targetName, LinkProtocol.CURRENT);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(128);
    output.writeByte(LinkProtocol.PREVIOUS);
    output.writeString(clusterId);
    output.writeByte(channel.getWireId());
    output.writeString(sourceName);
    output.writeString(targetName);
    output.writeByte(maxVersion);
    return output.toByteArray();
  }

  /** Throws {@link LinkRefusedException} if the sender has no version in common with this node. */
  static Hello decode(byte[] message) {
    ByteReader input = new ByteReader(message);
    int minVersion = input.readByte();
    // The fields of the first protocols differ, and none of them names a highest version.
    if (minVersion < LinkProtocol.RELEASE_0_6 || minVersion > LinkProtocol.CURRENT) {
      checkVersion(minVersion);
    }
    Hello hello =
        new Hello(
            input.readString(),
            findChannel(input.readByte()),
            input.readString(),
            input.readString(),
            input.hasRemaining() ? Math.max(minVersion, input.readByte()) : minVersion);
    checkVersion(hello.negotiateVersion());
    return hello;
  }

  /** Returns the highest version that this node and the sender both know. */
  int negotiateVersion() {
    return Math.min(maxVersion, LinkProtocol.CURRENT);
  }

  static void checkVersion(int version) {
    if (version < LinkProtocol.PREVIOUS || version > LinkProtocol.CURRENT) {
      throw new LinkRefusedException(
          LinkRefusedException.Kind.PROTOCOL,
          "the link has protocol version %d, expected %d to %d"
              .formatted(version, LinkProtocol.PREVIOUS, LinkProtocol.CURRENT));
    }
  }

  private static Channel findChannel(int wireId) {
    for (Channel channel : Channel.values()) {
      if (channel.getWireId() == wireId) {
        return channel;
      }
    }
    throw new MalformedDataException("link handshake names the unknown channel " + wireId);
  }
}
