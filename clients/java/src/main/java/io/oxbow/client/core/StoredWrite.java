package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A write in an outbox. Its id and body never change.
 *
 * @param session the server-side session
 * @param body the write's JSON, without the fields that {@link OutgoingWrite} adds
 * @param refusal set once the write has left its chain, and only its callback is outstanding
 * @param noopCause why a client of release 0.1.0 may have sent a {@code noop} with the same id
 * @param hasBindingConflict whether the application may have been told that a conflict is final
 * @param observations those of its first acknowledgement, which every later send carries
 * @param prediction that of its first acknowledgement, if the application was told one
 * @param submittedAtMillis the wall clock at its submission; 0 in an earlier release's outbox
 * @param submitterId the credential id of the token that submitted it; null in such an outbox
 */
public record StoredWrite(
    String principal,
    String session,
    long sequence,
    ChainPosition link,
    List<Long> requires,
    String body,
    @Nullable Problem refusal,
    @Nullable Problem noopCause,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasBindingConflict,
    @Nullable String observations,
    WriteReply.@Nullable Prediction prediction,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long submittedAtMillis,
    @Nullable String submitterId) {
  /** Encodes {@code body}, which must have a session and a sequence. */
  public static StoredWrite create(
      String principal, ChainPosition link, WriteBody body, @Nullable Problem noopCause) {
    List<Long> requires =
        body.dependencies() == null
            ? List.of()
            : body.dependencies().stream()
                .map(WriteReference::sequence)
                .collect(Collectors.toList());
    return new StoredWrite(
        principal,
        Objects.requireNonNull(body.session()),
        Objects.requireNonNull(body.sequence()),
        link,
        requires,
        new String(Json.encodeValue(body), UTF_8),
        null,
        noopCause,
        false,
        null,
        null,
        0,
        null);
  }

  public WriteReference toReference() {
    return new WriteReference(session, sequence);
  }

  public WriteBody toBody() {
    return Json.decodeWrite(body);
  }

  /** Returns the link of the write that follows this one. */
  @JsonIgnore
  public ChainPosition getNextLink() {
    return new ChainPosition(link.chain(), toReference(), List.of());
  }

  public StoredWrite withRefusal(Problem problem) {
    return new StoredWrite(
        principal,
        session,
        sequence,
        link,
        requires,
        body,
        problem,
        noopCause,
        hasBindingConflict,
        observations,
        prediction,
        submittedAtMillis,
        submitterId);
  }

  /** Returns whether the body exceeds the size that the protocol allows. */
  boolean isTooLarge() {
    // A character takes at most three bytes.
    return body.length() > Protocol.MAX_WRITE_BYTES / 3
        && body.getBytes(UTF_8).length > Protocol.MAX_WRITE_BYTES;
  }

  /** Returns the body's {@code on_predicted_conflict}. */
  @Nullable String findConflictPolicy() {
    return body.contains("\"on_predicted_conflict\"") ? toBody().onPredictedConflict() : null;
  }

  /**
   * Returns false for an acknowledged write whose resend neither binds a conflict nor follows
   * reads. The tokens may be too long to merge until a node has such writes again.
   */
  boolean needsSessionTokens() {
    return observations == null
        || BindingConflicts.REJECT.equals(findConflictPolicy())
        || Boolean.TRUE.equals(toBody().writesFollowReads());
  }

  /** Adds the field {@code read_token} to the body of a write that has not been stored yet. */
  StoredWrite withReadToken(String token) {
    String field = ",\"read_token\":" + new String(Json.encodeValue(token), UTF_8);
    String extended = body.substring(0, body.length() - 1) + field + "}";
    return new StoredWrite(
        principal,
        session,
        sequence,
        link,
        requires,
        extended,
        refusal,
        noopCause,
        hasBindingConflict,
        observations,
        prediction,
        submittedAtMillis,
        submitterId);
  }

  StoredWrite withBindingConflict() {
    return new StoredWrite(
        principal,
        session,
        sequence,
        link,
        requires,
        body,
        refusal,
        noopCause,
        true,
        observations,
        prediction,
        submittedAtMillis,
        submitterId);
  }

  StoredWrite withAcknowledgement(String text, WriteReply.@Nullable Prediction firstPrediction) {
    return new StoredWrite(
        principal,
        session,
        sequence,
        link,
        requires,
        body,
        refusal,
        noopCause,
        hasBindingConflict,
        text,
        firstPrediction,
        submittedAtMillis,
        submitterId);
  }

  StoredWrite withSubmission(long timeMillis, @Nullable String credentialId) {
    return new StoredWrite(
        principal,
        session,
        sequence,
        link,
        requires,
        body,
        refusal,
        noopCause,
        hasBindingConflict,
        observations,
        prediction,
        timeMillis,
        credentialId);
  }

  StoredWrite withLink(ChainPosition changed) {
    return new StoredWrite(
        principal,
        session,
        sequence,
        changed,
        requires,
        body,
        refusal,
        noopCause,
        hasBindingConflict,
        observations,
        prediction,
        submittedAtMillis,
        submitterId);
  }
}
