package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.oxbow.service.NodeService;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A session's verdicts and predictions as an {@link EventStream}. */
final class VerdictStream {

  private static final int PAGE_SIZE = 512;

  private final ApiContext api;
  private final PageEncoder encoder;
  private final EventStream stream;
  private final Exchange exchange;
  private final Channel socket;
  private final String session;
  private long afterSequence;
  private NodeService.@Nullable Registration predictions;

  VerdictStream(
      ApiContext api,
      Authenticator authenticator,
      PageEncoder encoder,
      Exchange exchange,
      String session,
      long afterSequence) {
    this.api = api;
    this.encoder = encoder;
    this.stream = new EventStream(api, authenticator, exchange, this::cancelPredictions);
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
        stream::sendError);
  }

  private void sendPage(List<WriteStatus> verdicts) {
    afterSequence = verdicts.isEmpty() ? afterSequence : verdicts.getLast().sequence();
    LongPredicate isUnprotected = ResponseJson.readUnprotectedCsns(api.service(), verdicts);
    encoder.encodeContent(
        exchange,
        PageEncoder.estimateBytes(verdicts),
        () -> encodeVerdicts(verdicts, isUnprotected),
        events -> {
          events.writeCharSequence(
              verdicts.isEmpty()
                  ? ":\n\n"
                  : "event: token\ndata: " + exchange.getToken().encodeToken() + "\n\n",
              US_ASCII);
          stream.sendPage(events, this::continueStream);
        });
  }

  private ByteBuf encodeVerdicts(List<WriteStatus> verdicts, LongPredicate isUnprotected) {
    ByteBuf events = socket.alloc().ioBuffer();
    for (WriteStatus verdict : verdicts) {
      events.writeCharSequence("id: " + verdict.sequence() + "\n", US_ASCII);
      EventStream.appendEvent(
          events,
          "verdict",
          json -> ResponseJson.writeWriteStatus(json, isUnprotected, verdict, false));
    }
    return events;
  }

  private void continueStream() {
    if (predictions == null) {
      predictions =
          api.service().watchPredictions(exchange.getContext(), session, this::sendPrediction);
    }
    requestPage(EventStream.HEARTBEAT_INTERVAL_MILLIS);
  }

  private void sendPrediction(WriteStatus prediction) {
    if (socket.isWritable() && prediction.sequence() > afterSequence) {
      ByteBuf event = socket.alloc().ioBuffer();
      EventStream.appendEvent(
          event,
          "prediction",
          json ->
              ResponseJson.writeWriteStatus(json, api.service()::isUnprotected, prediction, false));
      var _ = socket.writeAndFlush(new DefaultHttpContent(event));
    }
  }

  private void cancelPredictions() {
    if (predictions != null) {
      predictions.cancel();
    }
  }
}
