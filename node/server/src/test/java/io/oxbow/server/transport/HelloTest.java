package io.oxbow.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.server.transport.LinkRefusedException.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HelloTest {
  @ParameterizedTest
  @CsvSource({"6, 6", "7, 7", "8, 8", "9, 8"})
  void negotiatesTheHighestCommonVersion(int maxVersion, int expectedVersion) {
    Hello hello = Hello.decode(new Hello("c", Channel.FEED, "a", "b", maxVersion).encode());
    byte[] reply = HelloReply.createAcceptance(hello.negotiateVersion()).encode();

    assertThat(HelloReply.decode(reply).version()).isEqualTo(expectedVersion);
  }

  @Test
  void startsWithTheOnlyVersionThatThePreviousReleaseAccepts() {
    assertThat(new Hello("c", Channel.FEED, "a", "b").encode())
        .startsWith(6, 1, 'c', 5, 1, 'a', 1, 'b');
  }

  @Test
  void detectsARevocationByItsKindAndNotByItsText() {
    HelloReply echoed =
        HelloReply.createRefusal(new LinkRefusedException("this node is a, not b is revoked"));
    HelloReply revoked = HelloReply.createRefusal(new LinkRefusedException(Kind.REVOKED, "no"));

    assertThat(HelloReply.decode(echoed.encode()).kind()).isEqualTo(Kind.OTHER);
    assertThat(HelloReply.decode(revoked.encode()).kind()).isEqualTo(Kind.REVOKED);
  }

  @Test
  void readsTheRefusalOfThePreviousRelease() {
    ByteWriter reply = new ByteWriter(64);
    reply.writeByte(6);
    reply.writeString("certificate 1 of node a is revoked");

    assertThat(HelloReply.decode(reply.toByteArray()).kind()).isEqualTo(Kind.REVOKED);
  }
}
