package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A stored write with the ordering fields of one send, which are outside its content hash.
 *
 * @param acknowledgedSequence every write of the chain through this one has left the outbox
 * @param attempt see {@link BindingConflicts}
 * @param submitsOnRefusal whether a node that refuses the call passes it to the commit group
 * @param resendAgeMillis see {@link ChainedWrite#findResendAgeMillis}
 * @param listing whether it asks the commit group to list a conflict, which its worker is not told
 * @param submitterId that of the write, unless that token has sent every attempt
 */
public record OutgoingWrite(
    StoredWrite write,
    long acknowledgedSequence,
    @Nullable String attempt,
    boolean submitsOnRefusal,
    long resendAgeMillis,
    Listing listing,
    @Nullable String submitterId) {
  /**
   * A write is sent without one of these if a node refuses it, unless its outcome depends on it.
   */
  private static final List<String> OPTIONAL_FIELDS =
      List.of(
          "resend_age_ms",
          BindingConflicts.ATTEMPT_FIELD,
          BindingConflicts.POLICY_FIELD,
          Protocol.SUBMITTER_FIELD);

  /** When an attempt has {@code "on_predicted_conflict": "list"}. */
  public enum Listing {
    NEVER,
    IF_DELAYED,
    ALWAYS
  }

  public OutgoingWrite(
      StoredWrite write,
      long acknowledgedSequence,
      @Nullable String attempt,
      boolean submitsOnRefusal,
      long resendAgeMillis) {
    this(
        write,
        acknowledgedSequence,
        attempt,
        submitsOnRefusal,
        resendAgeMillis,
        Listing.NEVER,
        null);
  }

  /** Returns whether {@code problem} is an older node's refusal of one of the optional fields. */
  public static boolean isOptionalFieldRefusal(Problem problem) {
    return problem.hasCode(ErrorCode.INVALID)
        && problem.field() != null
        && OPTIONAL_FIELDS.contains(problem.field());
  }

  boolean isFirstAttempt() {
    return BindingConflicts.FIRST_ATTEMPT.equals(attempt);
  }

  OutgoingWrite toLaterAttempt() {
    return isFirstAttempt()
        ? new OutgoingWrite(
            write,
            acknowledgedSequence,
            null,
            submitsOnRefusal,
            resendAgeMillis,
            listing,
            submitterId)
        : this;
  }

  OutgoingWrite toDelayed() {
    return listing == Listing.IF_DELAYED
        ? new OutgoingWrite(
            write,
            acknowledgedSequence,
            attempt,
            submitsOnRefusal,
            resendAgeMillis,
            Listing.ALWAYS,
            submitterId)
        : this;
  }

  /** {@code fields} are among the {@link #OPTIONAL_FIELDS}. */
  OutgoingWrite omitFields(Set<String> fields) {
    if (fields.isEmpty()) {
      return this;
    }
    // Every release takes the attempt of a write that asks for a binding conflict.
    boolean omitsAttempt =
        fields.contains(BindingConflicts.ATTEMPT_FIELD)
            && isFirstAttempt()
            && !BindingConflicts.REJECT.equals(write.findConflictPolicy());
    return new OutgoingWrite(
        write,
        acknowledgedSequence,
        omitsAttempt ? null : attempt,
        submitsOnRefusal,
        fields.contains("resend_age_ms") ? 0 : resendAgeMillis,
        fields.contains(BindingConflicts.POLICY_FIELD) ? Listing.NEVER : listing,
        fields.contains(Protocol.SUBMITTER_FIELD) ? null : submitterId);
  }

  public void appendJson(StringBuilder json) {
    json.append(write.body()).setLength(json.length() - 1);
    if (acknowledgedSequence > 0) {
      json.append(",\"acknowledged_sequence\":").append(acknowledgedSequence);
    }
    if (attempt != null) {
      json.append(",\"attempt\":\"").append(attempt).append('"');
    }
    if (listing == Listing.ALWAYS) {
      json.append(",\"on_predicted_conflict\":\"list\"");
    }
    if (submitsOnRefusal) {
      json.append(",\"on_refusal\":\"submit\"");
    }
    if (resendAgeMillis > 0) {
      json.append(",\"resend_age_ms\":").append(resendAgeMillis);
    }
    if (submitterId != null) {
      json.append(",\"submitted_with\":").append(new String(Json.encodeValue(submitterId), UTF_8));
    }
    if (write.observations() != null) {
      json.append(",\"observations\":")
          .append(new String(Json.encodeValue(write.observations()), UTF_8));
    }
    ChainPosition link = write.link();
    WriteReference previous = link.previous();
    if (previous == null) {
      json.append(",\"first\":true");
    } else if (!write.session().equals(previous.session())) {
      json.append(",\"previous\":").append(previous.toJson());
    } else if (!link.skip().isEmpty() || previous.sequence() <= acknowledgedSequence) {
      // A site that never saw a finished predecessor accepts the write only if it is named.
      json.append(",\"previous\":").append(previous.sequence());
    }
    if (!link.skip().isEmpty()) {
      json.append(",\"skip\":").append(new String(Json.encodeValue(link.skip()), UTF_8));
    }
    json.append('}');
  }

  /** Returns what a node parses from {@link #appendJson}. */
  public WriteBody toBody() {
    StringBuilder json = new StringBuilder();
    appendJson(json);
    return Json.decodeWrite(json.toString());
  }
}
