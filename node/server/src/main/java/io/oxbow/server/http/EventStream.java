package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.oxbow.service.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * A response of server-sent events. Its source is asked for the next page only when the socket has
 * taken the last one, so a slow client costs one page of memory. Owned by the main loop.
 */
final class EventStream {
  static final long HEARTBEAT_INTERVAL_MILLIS = 4000;

  private static final String CONTENT_TYPE = "text/event-stream";
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  private final ApiContext api;
  private final Authenticator authenticator;
  private final Exchange exchange;
  private final Channel socket;
  private final Runnable onEnd;

  EventStream(ApiContext api, Authenticator authenticator, Exchange exchange, Runnable onEnd) {
    this.api = api;
    this.authenticator = authenticator;
    this.exchange = exchange;
    this.socket = exchange.getConnection().getSocket();
    this.onEnd = onEnd;
  }

  static boolean isRequested(Exchange exchange) {
    String accept = exchange.getHeader(HttpHeaderNames.ACCEPT);
    return accept != null && accept.contains(CONTENT_TYPE);
  }

  /** Returns {@code Last-Event-ID}, or without it the parameter {@code after}. */
  static long getResumeId(Exchange exchange, long maximum) {
    long after = exchange.getQuery().getAfter();
    String lastEventId = exchange.getHeader(LAST_EVENT_ID);
    return lastEventId == null || lastEventId.isEmpty()
        ? after
        : QueryParameters.parseLong(lastEventId, LAST_EVENT_ID, 0, maximum);
  }

  /** Like {@link #getResumeId}, for an id that is not a number. Returns null if there is none. */
  static @Nullable String getResumeText(Exchange exchange) {
    String lastEventId = exchange.getHeader(LAST_EVENT_ID);
    return lastEventId == null || lastEventId.isEmpty()
        ? exchange.getQuery().getText("after")
        : lastEventId;
  }

  static void appendEvent(ByteBuf events, String type, JsonBody data) {
    events.writeCharSequence("event: " + type + "\ndata: ", US_ASCII);
    Exchange.appendJson(events, data);
    events.writeCharSequence("\n\n", US_ASCII);
  }

  /** Sends {@code events}, and then runs {@code requestNextPage} unless the stream has ended. */
  void sendPage(ByteBuf events, Runnable requestNextPage) {
    if (!exchange.isStreaming()) {
      exchange.startStream(CONTENT_TYPE);
    }
    var _ =
        exchange
            .createWriter(events)
            .writeContent(/* endsResponse= */ false)
            .addListener(
                _ -> api.threads().getMainLoop().execute(() -> continueStream(requestNextPage)));
  }

  /**
   * Ends the stream with an error event, or answers with an HTTP error if no page has been sent.
   */
  void sendError(Refusal refusal) {
    if (!exchange.isStreaming()) {
      exchange.sendProblem(refusal);
      return;
    }
    ByteBuf event = socket.alloc().ioBuffer();
    appendEvent(
        event,
        "error",
        json -> ResponseJson.writeProblem(json, refusal, exchange.getProblemFields()));
    var _ =
        socket
            .writeAndFlush(new DefaultLastHttpContent(event))
            .addListener(ChannelFutureListener.CLOSE);
    endStream();
  }

  private void continueStream(Runnable requestNextPage) {
    if (!socket.isActive()) {
      endStream();
      return;
    }
    exchange.getConnection().recordProgress();
    try {
      authenticator.checkValidity(exchange.getIdentity());
    } catch (ProblemException e) {
      sendError(e.getRefusal());
      return;
    }
    requestNextPage.run();
  }

  private void endStream() {
    onEnd.run();
    exchange.finish();
  }
}
