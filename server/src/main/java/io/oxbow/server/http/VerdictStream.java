package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Server-sent events for one session. It asks for the next page of verdicts only when the socket
 * has taken the last one, so a slow client costs one page of memory.
 */
final class VerdictStream {
  static final String CONTENT_TYPE = "text/event-stream";

  private static final int PAGE_SIZE = 512;
  private static final long HEARTBEAT_INTERVAL_MILLIS = 4000;

  private final ApiContext api;
  private final Authenticator authenticator;
  private final Exchange exchange;
  private final Channel socket;
  private final String session;
  private long afterSequence;
  private NodeService.@Nullable Registration predictions;

  VerdictStream(
      ApiContext api,
      Authenticator authenticator,
      Exchange exchange,
      String session,
      long afterSequence) {
    this.api = api;
    this.authenticator = authenticator;
    this.exchange = exchange;
    this.socket = exchange.getConnection().getSocket();
    this.session = session;
    this.afterSequence = afterSequence;
  }

  /** Requests the first page without waiting, so that a refusal is an ordinary HTTP error. */
  void start() {
    requestPage(0);
  }

  private void requestPage(long waitMillis) {
    exchange.<List<WriteStatus>>callService(
        responder ->
            api.service()
                .listVerdicts(
                    exchange.getContext(),
                    session,
                    afterSequence,
                    PAGE_SIZE,
                    waitMillis,
                    responder),
        this::sendPage,
        this::sendError);
  }

  private void sendPage(List<WriteStatus> verdicts) {
    if (!exchange.isStreaming()) {
      exchange.startStream(CONTENT_TYPE);
    }
    ByteBuf events = socket.alloc().ioBuffer();
    for (WriteStatus verdict : verdicts) {
      afterSequence = verdict.sequence();
      events.writeCharSequence("id: " + afterSequence + "\n", US_ASCII);
      appendEvent(events, "verdict", json -> ResponseJson.writeWriteStatus(json, verdict, false));
    }
    events.writeCharSequence(
        verdicts.isEmpty() ? ":\n\n" : "event: token\ndata: " + exchange.encodeToken() + "\n\n",
        US_ASCII);
    var _ =
        exchange
            .createWriter(events)
            .writeContent(/* endsResponse= */ false)
            .addListener(_ -> api.threads().getMainLoop().execute(this::continueStream));
  }

  private void continueStream() {
    if (!socket.isActive()) {
      endStream();
      return;
    }
    exchange.getConnection().recordProgress();
    try {
      authenticator.checkValidity(exchange.getIdentity());
    } catch (RefusedException e) {
      sendError(e.getRefusal());
      return;
    }
    if (predictions == null) {
      predictions =
          api.service().watchPredictions(exchange.getContext(), session, this::sendPrediction);
    }
    requestPage(HEARTBEAT_INTERVAL_MILLIS);
  }

  private void sendPrediction(WriteStatus prediction) {
    if (socket.isWritable() && prediction.sequence() > afterSequence) {
      ByteBuf event = socket.alloc().ioBuffer();
      appendEvent(
          event, "prediction", json -> ResponseJson.writeWriteStatus(json, prediction, false));
      var _ = socket.writeAndFlush(new DefaultHttpContent(event));
    }
  }

  private void sendError(Refusal refusal) {
    if (!exchange.isStreaming()) {
      exchange.sendProblem(refusal);
      return;
    }
    ByteBuf event = socket.alloc().ioBuffer();
    appendEvent(event, "error", json -> ResponseJson.writeProblem(json, refusal, _ -> {}));
    var _ =
        socket
            .writeAndFlush(new DefaultLastHttpContent(event))
            .addListener(ChannelFutureListener.CLOSE);
    endStream();
  }

  private void endStream() {
    if (predictions != null) {
      predictions.cancel();
    }
    exchange.finish();
  }

  private static void appendEvent(ByteBuf events, String type, Exchange.JsonBody data) {
    events.writeCharSequence("event: " + type + "\ndata: ", US_ASCII);
    Exchange.appendJson(events, data);
    events.writeCharSequence("\n\n", US_ASCII);
  }
}
