package io.oxbow.server.transport;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.MalformedDataException;

/**
 * The first message of a link, from the node that connects. The reply is a version byte and a
 * string, which is empty or the reason for a refusal.
 */
public record Hello(String clusterId, Channel channel, String sourceName, String targetName) {
  /** The version of the framing and of every channel's messages. */
  static final int PROTOCOL_VERSION = 6;

  /** The limit on a message until the handshake has succeeded. */
  static final int MAX_BYTES = 4096;

  public byte[] encode() {
    ByteWriter output = new ByteWriter(128);
    output.writeByte(PROTOCOL_VERSION);
    output.writeString(clusterId);
    output.writeByte(channel.getWireId());
    output.writeString(sourceName);
    output.writeString(targetName);
    return output.toByteArray();
  }

  static Hello decode(byte[] message) {
    ByteReader input = new ByteReader(message);
    input.expectVersion(PROTOCOL_VERSION, "link handshake");
    return new Hello(
        input.readString(), findChannel(input.readByte()), input.readString(), input.readString());
  }

  static byte[] encodeReply(String refusal) {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(PROTOCOL_VERSION);
    output.writeString(refusal.substring(0, Math.min(refusal.length(), MAX_BYTES / 4)));
    return output.toByteArray();
  }

  static String decodeReply(byte[] message) {
    ByteReader input = new ByteReader(message);
    input.expectVersion(PROTOCOL_VERSION, "link handshake reply");
    return input.readString();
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
