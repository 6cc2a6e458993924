package io.oxbow.server.transport;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.server.transport.LinkRefusedException.Kind;

/**
 * The answer to a {@link Hello}: a protocol version, the reason for a refusal, and from protocol 7
 * on that refusal's kind. Protocol 6 ignores the last byte.
 *
 * @param version the negotiated version; in a refusal, the lowest that the sender knows
 * @param refusal empty if the link is accepted
 */
record HelloReply(int version, String refusal, Kind kind) {
  /** Protocol 6 has no kinds, and ends the refusal of a revoked node with this text. */
  static final String REVOKED_SUFFIX = " is revoked";

  static HelloReply createAcceptance(int version) {
    return new HelloReply(version, "", Kind.OTHER);
  }

  static HelloReply createRefusal(RuntimeException cause) {
    return new HelloReply(
        LinkProtocol.PREVIOUS,
        String.valueOf(cause.getMessage()),
        cause instanceof LinkRefusedException refused ? refused.getKind() : Kind.OTHER);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(version);
    output.writeString(refusal.substring(0, Math.min(refusal.length(), Hello.MAX_BYTES / 4)));
    output.writeByte(kind.getWireId());
    return output.toByteArray();
  }

  /** Throws {@link LinkRefusedException} for a version that this node does not know. */
  static HelloReply decode(byte[] message) {
    ByteReader input = new ByteReader(message);
    int version = input.readByte();
    String refusal = input.readString();
    // A refusal has the lowest version of its sender, which this node may no longer speak.
    if (refusal.isEmpty() || version < LinkProtocol.RELEASE_0_6) {
      Hello.checkVersion(version);
    }
    if (input.hasRemaining()) {
      return new HelloReply(version, refusal, Kind.fromWireId(input.readByte()));
    }
    return new HelloReply(
        version, refusal, refusal.endsWith(REVOKED_SUFFIX) ? Kind.REVOKED : Kind.OTHER);
  }
}
