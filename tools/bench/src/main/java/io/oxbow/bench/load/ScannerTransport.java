package io.oxbow.bench.load;

import io.oxbow.api.BatchReply;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Response;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.client.core.Transport;
import io.oxbow.client.http.EventStreamParser;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import io.oxbow.replication.state.Effect;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a client core to the driver's HTTP endpoints. It shows every node's answer to a {@link
 * Recorder}, including those that the core retries or ignores. Owned by the site's loop.
 */
final class ScannerTransport implements Transport {
  /**
   * A request whose caller parses the response. An absent record and a write's refusal are values
   * too.
   */
  record RawRequest(String path, byte @Nullable [] body, long serviceNanos)
      implements Request<RawReply> {
    @Override
    public long getServiceNanos() {
      return serviceNanos;
    }

    @Override
    public Effect getEffect() {
      return body == null ? Effect.NONE : Effect.IDEMPOTENT;
    }
  }

  /** A response, and the index in the context of the node that sent it. */
  record RawReply(int nodeIndex, HttpReply reply) {}

  /** Sees what the nodes say about one scanner's writes, before its core does. */
  interface Recorder {
    default void recordSubmission(OutgoingWrite outgoing) {}

    default void recordAcceptance(StoredWrite write, WriteReply reply) {}

    default void recordRefusal(int nodeIndex, StoredWrite write, Problem problem) {}

    default void recordDelivery(int nodeIndex, SignedWrites writes, DeliveryReply reply) {}

    /**
     * Runs {@code deliver} once it has examined a node's claim to lack the write {@code sequence}.
     */
    default void auditMissingWrite(long sequence, Runnable deliver) {
      deliver.run();
    }

    /**
     * Returns the highest {@code acknowledged_sequence} that is true of writes outside the outbox.
     */
    default long getAcknowledgeableSequence() {
      return Long.MAX_VALUE;
    }
  }

  private final SiteContext site;
  private final Recorder recorder;
  private final Set<OpenStream> streams = new LinkedHashSet<>();
  private int firstNodeIndex;

  ScannerTransport(SiteContext site, Recorder recorder) {
    this.site = site;
    this.recorder = recorder;
  }

  NodePool createPool() {
    // The endpoints hold the tokens. The core only notices whether this text changes.
    BearerCredential credential = new BearerCredential(site.principal(), site.principal());
    return new NodePool(
        site.nodes().stream().map(Fleet.Node::name).toList(),
        this,
        site.worker(),
        () -> credential,
        NodePool.DEFAULT_FAILOVER_TIMEOUT,
        NodePool.DEFAULT_REQUEST_TIMEOUT);
  }

  /** Moves the device, so that the core's first node is now the context's {@code nodeIndex}. */
  void moveToNode(int nodeIndex) {
    firstNodeIndex = nodeIndex;
    List.copyOf(streams).forEach(stream -> stream.onEnd(null));
  }

  /** Converts the core's node index to the context's. */
  int mapNodeIndex(int coreIndex) {
    return (firstNodeIndex + coreIndex) % site.nodes().size();
  }

  @Override
  public <T> Attempt sendRequest(
      int coreIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      Consumer<Response<T>> onResponse) {
    OpenAttempt<T> attempt = new OpenAttempt<>(mapNodeIndex(coreIndex), request, onResponse);
    HttpEndpoint endpoint = site.endpoints().get(attempt.nodeIndex);
    if (request instanceof Request.SubmitWrites submit) {
      submit.writes().forEach(recorder::recordSubmission);
    }
    if (request instanceof RawRequest raw) {
      attempt.connection =
          endpoint.startRequest(
              raw.path(), raw.body(), sessionTokens, reply -> attempt.handleRawReply(raw, reply));
    } else {
      HttpCall<T> call = HttpCodec.encodeRequest(limitAcknowledgedSequence(request));
      byte[] body = call.body().length == 0 ? null : call.body();
      attempt.connection =
          endpoint.startRequest(
              call.target(),
              body,
              sessionTokens,
              reply -> attempt.handleResponse(reply.toResponse(call.replyType())));
    }
    return attempt;
  }

  @Override
  public Cancellable openStream(
      int coreIndex,
      String session,
      long afterSequence,
      BearerCredential credential,
      List<String> sessionTokens,
      StreamHandler handler) {
    OpenStream stream = new OpenStream(handler);
    streams.add(stream);
    stream.connection =
        site.endpoints()
            .get(mapNodeIndex(coreIndex))
            .openStream(
                HttpCodec.createVerdictsCall(session, afterSequence).target(),
                sessionTokens,
                new EventStreamParser(stream, stream::runIfOpen),
                reply ->
                    stream.onEnd(
                        reply.isSuccess() ? null : reply.toResponse(Object.class).problem()));
    return stream;
  }

  /** The core takes the sequences that it reserved for bulk writes to be finished. */
  @SuppressWarnings("unchecked") // The request keeps its type.
  private <T> Request<T> limitAcknowledgedSequence(Request<T> request) {
    long limit = recorder.getAcknowledgeableSequence();
    if (request
            instanceof
            Request.SubmitWrites(List<OutgoingWrite> writes, long transferNanos, String scope)
        && writes.getFirst().acknowledgedSequence() > limit) {
      return (Request<T>)
          new Request.SubmitWrites(
              writes.stream()
                  .map(
                      write ->
                          new OutgoingWrite(
                              write.write(),
                              limit,
                              write.attempt(),
                              write.submitsOnRefusal(),
                              write.resendAgeMillis()))
                  .toList(),
              transferNanos,
              scope);
    }
    return request;
  }

  private final class OpenAttempt<T> implements Attempt {
    final int nodeIndex;
    Cancellable connection = Cancellable.NONE;
    private final Request<T> request;
    private Consumer<Response<T>> onResponse;

    OpenAttempt(int nodeIndex, Request<T> request, Consumer<Response<T>> onResponse) {
      this.nodeIndex = nodeIndex;
      this.request = request;
      this.onResponse = onResponse;
    }

    @Override
    public void cancel() {
      onResponse = _ -> {};
      connection.cancel();
    }

    @SuppressWarnings("unchecked") // T is RawReply.
    void handleRawReply(RawRequest raw, HttpReply reply) {
      if (reply.isSuccess()
          || reply.status() == 404
          || (raw.body() != null && reply.hasResponse())) {
        onResponse.accept(
            Response.ofValue((T) new RawReply(nodeIndex, reply), reply.sessionToken()));
      } else {
        site.checkReadFailure(nodeIndex, raw.path(), reply);
        onResponse.accept((Response<T>) reply.toResponse(RawReply.class));
      }
    }

    void handleResponse(Response<T> response) {
      long missingSequence = 0;
      if (request instanceof Request.SubmitWrites submit) {
        missingSequence =
            recordResults(submit.writes(), (BatchReply) response.value(), response.problem());
      } else if (request instanceof Request.DeliverWrites delivery
          && response.value() instanceof DeliveryReply reply) {
        recorder.recordDelivery(nodeIndex, delivery.writes(), reply);
      } else if (request instanceof Request.GetWrite lookup) {
        if (response.value() instanceof WriteReply reply) {
          site.recordIfVerdict(reply, /* isRetryResponse= */ false);
        } else if (response.problem() != null && response.problem().hasCode(ErrorCode.NOT_FOUND)) {
          missingSequence = lookup.sequence();
        }
      }
      if (missingSequence == 0) {
        onResponse.accept(response);
      } else {
        recorder.auditMissingWrite(missingSequence, () -> onResponse.accept(response));
      }
    }

    /**
     * Records every result, because a node goes on after {@code outcome_unknown}. Returns the
     * sequence that the node lacks, or 0.
     */
    private long recordResults(
        List<OutgoingWrite> writes, @Nullable BatchReply reply, @Nullable Problem refusal) {
      if (refusal != null) {
        recorder.recordRefusal(nodeIndex, writes.getFirst().write(), refusal);
      }
      Problem firstError = null;
      for (int index = 0; reply != null && index < writes.size(); index++) {
        StoredWrite write = writes.get(index).write();
        BatchReply.Result result = reply.results().get(index);
        Problem error = result.error();
        if (error == null) {
          WriteReply status = Objects.requireNonNull(result.write());
          site.recordIfVerdict(status, /* isRetryResponse= */ true);
          recorder.recordAcceptance(write, status);
        } else if (firstError == null) {
          recorder.recordRefusal(nodeIndex, write, error);
          // Later errors follow from this one, unless the node went on.
          firstError = error.hasCode(ErrorCode.OUTCOME_UNKNOWN) ? null : error;
        }
      }
      return firstError != null && firstError.hasCode(ErrorCode.SEQUENCE_GAP)
          ? Objects.requireNonNullElse(firstError.expectedSequence(), 0L)
          : 0;
    }
  }

  private final class OpenStream implements StreamHandler, Cancellable {

    Cancellable connection = Cancellable.NONE;
    private final StreamHandler handler;

    OpenStream(StreamHandler handler) {
      this.handler = handler;
    }

    void runIfOpen(Runnable callback) {
      if (streams.contains(this)) {
        callback.run();
      }
    }

    @Override
    public void cancel() {
      streams.remove(this);
      connection.cancel();
    }

    @Override
    public void onVerdicts(List<WriteReply> verdicts, String sessionToken) {
      verdicts.forEach(verdict -> site.recordIfVerdict(verdict, /* isRetryResponse= */ false));
      handler.onVerdicts(verdicts, sessionToken);
    }

    @Override
    public void onPrediction(WriteReply prediction) {
      handler.onPrediction(prediction);
    }

    @Override
    public void onHeartbeat() {
      handler.onHeartbeat();
    }

    @Override
    public void onEnd(@Nullable Problem problem) {
      if (problem != null && !problem.retrySafe()) {
        throw new LoadException("a verdict stream of " + site.name() + " got " + problem);
      }
      cancel();
      handler.onEnd(problem);
    }
  }
}
