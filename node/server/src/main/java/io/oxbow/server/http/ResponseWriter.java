package io.oxbow.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;

/** Writes one buffer of a response, and charges it to the budget until the socket has taken it. */
final class ResponseWriter {
  /** Each slice that the socket takes counts as progress. */
  private static final int SLICE_BYTES = 64 << 10;

  private final ClientConnection connection;
  private final ByteBuf content;
  private final FairBudget.Lease lease;
  private final boolean isWithinBudget;

  ResponseWriter(
      HttpContext server, ClientConnection connection, String ownerName, ByteBuf content) {
    this.connection = connection;
    this.content = content;
    lease = server.budgets().responseBytes.createLease(ownerName, connection::abort);
    // A response that exceeds the whole budget can still be sent, alone.
    long byteCount = Math.min(content.capacity(), server.api().settings().maxResponseBytes());
    isWithinBudget =
        content.readableBytes() <= HttpBudgets.SMALL_MESSAGE_BYTES || lease.tryGrow(byteCount);
  }

  boolean isWithinBudget() {
    return isWithinBudget;
  }

  /** Outside the budget, the connection is closed unless the socket takes everything at once. */
  ChannelFuture writeContent(boolean endsResponse) {
    Channel socket = connection.getSocket();
    while (content.readableBytes() > SLICE_BYTES) {
      var _ =
          socket
              .write(new DefaultHttpContent(content.readRetainedSlice(SLICE_BYTES)))
              .addListener(_ -> recordProgress());
    }
    HttpContent rest =
        endsResponse ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content);
    ChannelFuture written = socket.writeAndFlush(rest).addListener(_ -> lease.release());
    if (!isWithinBudget && !written.isDone()) {
      connection.abort();
    }
    return written;
  }

  private void recordProgress() {
    lease.recordProgress();
    connection.recordProgress();
  }
}
