package io.oxbow.client.core;

import io.oxbow.api.BatchReply;
import io.oxbow.api.CertificateReply;
import io.oxbow.api.CopyReply;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.SessionReply;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReply;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request that any node can answer with a {@code T}. The core sends the nested types, and a host
 * adds others that its transport understands.
 */
@SuppressWarnings("UnusedTypeParameter") // It types the response.
public interface Request<T> {
  /** Returns how long a healthy node and link may take, beyond the failover timeout. */
  default long getServiceNanos() {
    return 0;
  }

  /** Returns whether a ready node may be silent for long, while the answer crosses its uplink. */
  default boolean mayAwaitUplink() {
    return false;
  }

  /**
   * Returns whether only one node can continue this read, and the others answer {@code expired}.
   */
  default boolean needsNodeState() {
    return false;
  }

  default Effect getEffect() {
    return Effect.NONE;
  }

  /**
   * Returns whether it waits at a node most of the time, and so must not hold up other requests.
   */
  default boolean isLongPoll() {
    return false;
  }

  /** Returns false if it may go without the session tokens while those exceed a header. */
  default boolean needsSessionTokens() {
    return true;
  }

  /** Returns whether each attempt must name the validation scope of its node. */
  default boolean namesValidationScope() {
    return false;
  }

  /**
   * Returns the request as one attempt sends it.
   *
   * @param isFirst whether no other attempt of this request can have been accepted
   */
  default Request<T> prepareAttempt(@Nullable String validationScope, boolean isFirst) {
    return this;
  }

  /** Returns the request as it is sent after every node has failed once. */
  default Request<T> toDelayed() {
    return this;
  }

  /** What a request does to the store. */
  enum Effect {
    NONE,
    IDEMPOTENT,
    /** The request must not reach a second node. */
    NOT_IDEMPOTENT
  }

  /** Submits writes in order. {@code transferNanos} is the time allowed for their size. */
  record SubmitWrites(
      List<OutgoingWrite> writes, long transferNanos, @Nullable String validationScope)
      implements Request<BatchReply> {
    public static final long SERVICE_NANOS_PER_WRITE = 100_000;

    public SubmitWrites(List<OutgoingWrite> writes, long transferNanos) {
      this(writes, transferNanos, null);
    }

    @Override
    public boolean needsSessionTokens() {
      return writes.stream().anyMatch(outgoing -> outgoing.write().needsSessionTokens());
    }

    @Override
    public boolean namesValidationScope() {
      return true;
    }

    @Override
    public SubmitWrites prepareAttempt(@Nullable String scope, boolean isFirst) {
      return new SubmitWrites(
          isFirst
              ? writes
              : writes.stream()
                  .map(write -> write.toLaterAttempt().toDelayed())
                  .collect(Collectors.toList()),
          transferNanos,
          scope);
    }

    @Override
    public SubmitWrites toDelayed() {
      return new SubmitWrites(
          writes.stream().map(OutgoingWrite::toDelayed).collect(Collectors.toList()),
          transferNanos,
          validationScope);
    }

    @Override
    public long getServiceNanos() {
      return transferNanos + writes.size() * SERVICE_NANOS_PER_WRITE;
    }

    @Override
    public Effect getEffect() {
      return Effect.IDEMPOTENT;
    }
  }

  /** Looks up a write's prediction or verdict. */
  record GetWrite(String session, long sequence) implements Request<WriteReply> {}

  /** Looks up a session's pending writes. */
  record GetSession(String session) implements Request<SessionReply> {}

  /** Fetches the page of a local copy that follows {@code cursor}. */
  record GetCopyPage(String partition, String prefix, @Nullable String cursor, long waitMillis)
      implements Request<CopyReply> {
    /** A node serves copies at low priority. A hedged page would start another pass. */
    private static final long SERVICE_MILLIS = 1000;

    @Override
    public long getServiceNanos() {
      return TimeUnit.MILLISECONDS.toNanos(waitMillis + SERVICE_MILLIS);
    }

    @Override
    public boolean isLongPoll() {
      return waitMillis > 0;
    }
  }

  /** Asks for a certificate of a signing key. */
  record CertifyKey(String publicKey) implements Request<CertificateReply> {
    /** A node's first signature loads its cryptography, which must not look like a silent node. */
    @Override
    public long getServiceNanos() {
      return TimeUnit.SECONDS.toNanos(1);
    }
  }

  /** Delivers another principal's writes. {@code transferNanos} is the time for their size. */
  record DeliverWrites(SignedWrites writes, long transferNanos) implements Request<DeliveryReply> {
    @Override
    public long getServiceNanos() {
      return transferNanos + TimeUnit.SECONDS.toNanos(1);
    }

    @Override
    public Effect getEffect() {
      return Effect.IDEMPOTENT;
    }
  }

  /** Succeeds if the node is ready. */
  record CheckReady() implements Request<Object> {}

  /** Fetches a node's validation scope, or merges the tokens that are sent with it. */
  record GetStatus(boolean dropsReadGuarantees) implements Request<Object> {}

  /** Exchanges the session tokens for one that every view covers. */
  record DropReadGuarantees() implements Request<Object> {}
}
