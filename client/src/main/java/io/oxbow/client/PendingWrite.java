package io.oxbow.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The volatile state of a write in the outbox. Guarded by its {@link WriteWindow}. */
final class PendingWrite {
  final WriteBody body;
  final long sequence;
  final int sizeBytes;
  final SubmittedWrite handle;

  /** Whether some node may hold the write as it was submitted. */
  boolean possiblyAccepted;

  /** Whether a node has confirmed that this sequence is this write's, or its {@code noop}'s. */
  boolean acknowledged;

  /** A prediction overtook the acknowledgement, so it is unknown which of the two is newer. */
  boolean predictionInDoubt;

  Outbox.@Nullable Refusal refusal;
  @Nullable WriteReply prediction;
  @Nullable WriteReply verdict;

  /** Set once it is known that the write ends with {@link SessionListener#onRefusal}. */
  @Nullable Problem finalProblem;

  /** Whether nothing more is needed from the store. */
  boolean resolved;

  PendingWrite(WriteBody body, boolean possiblyAccepted) {
    this.body = body;
    this.sequence = Objects.requireNonNull(body.sequence());
    this.sizeBytes = Json.encodeValue(body).length;
    this.handle = new SubmittedWrite(sequence);
    this.possiblyAccepted = possiblyAccepted;
  }

  WriteBody getBodyToSend() {
    return refusal == null
        ? body
        : WriteBody.of(
            Objects.requireNonNull(body.session()),
            sequence,
            "noop",
            JsonNodeFactory.instance.objectNode());
  }
}
