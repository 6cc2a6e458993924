package io.oxbow.client.core;

import io.oxbow.api.BatchReply;
import io.oxbow.api.SessionReply;
import io.oxbow.api.WriteReply;
import java.util.List;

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

  default Effect getEffect() {
    return Effect.NONE;
  }

  /** What a request does to the store. */
  enum Effect {
    NONE,
    IDEMPOTENT,
    /** The request must not reach a second node. */
    NOT_IDEMPOTENT
  }

  /** Submits writes in order. {@code transferNanos} is the time allowed for their size. */
  record SubmitWrites(List<OutgoingWrite> writes, long transferNanos)
      implements Request<BatchReply> {
    public static final long SERVICE_NANOS_PER_WRITE = 100_000;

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

  /** Succeeds if the node is ready. */
  record CheckReady() implements Request<Object> {}

  /** Exchanges the session tokens for one that every view covers. */
  record DropReadGuarantees() implements Request<Object> {}
}
