package io.oxbow.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/** Options of TCP and TLS that matter on a slow path. See journal/lossy-uplinks.md. */
final class SocketTuning {
  private static final int IPPROTO_TCP = 6;

  /** Linux has it from 6.15 on. */
  private static final ChannelOption<Integer> TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  /** The offset of {@code tcpi_min_rtt} in {@code struct tcp_info}. */
  private static final int MIN_ROUND_TRIP_OFFSET = 148;

  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, MIN_ROUND_TRIP_OFFSET + Integer.BYTES);

  private static final int MIN_INTERVAL_MILLIS = 1000;
  private static final int DEFAULT_INTERVAL_MILLIS = 120_000;

  /** The kernel's own timeout is 15 intervals, which would end before that of the link. */
  private static final int USER_TIMEOUT_MILLIS = 900_000;

  private SocketTuning() {}

  /** See {@link io.oxbow.runtime.Link#limitRetransmissionInterval}. */
  static void limitRetransmissionInterval(Channel channel, long extraMillis) {
    if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
      return;
    }
    try {
      long millis =
          extraMillis == 0
              ? DEFAULT_INTERVAL_MILLIS
              : extraMillis + 2 * readRoundTripMillis(channel);
      var _ = channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS);
      var _ =
          channel
              .config()
              .setOption(
                  TCP_RTO_MAX_MS, Math.clamp(millis, MIN_INTERVAL_MILLIS, DEFAULT_INTERVAL_MILLIS));
    } catch (ChannelException _) {
      // An older kernel keeps its own backoff, which costs only time.
    }
  }

  /** Returns the kernel's shortest round trip. Unlike a message's, it includes no outage. */
  private static long readRoundTripMillis(Channel channel) {
    ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    return TimeUnit.MICROSECONDS.toMillis(
        Integer.toUnsignedLong(info.getInt(MIN_ROUND_TRIP_OFFSET)));
  }

  /** No link resumes a session, and the tickets are a quarter of a handshake's bytes. */
  static void disableSessionTickets(SslHandler tls) {
    if (tls.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      SSL.setOptions(engine.sslPointer(), SSL.SSL_OP_NO_TICKET);
    }
  }
}
