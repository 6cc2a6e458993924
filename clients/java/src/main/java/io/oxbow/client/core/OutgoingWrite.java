package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import org.jspecify.annotations.Nullable;

/**
 * A stored write with the ordering fields of one send, which are outside its content hash.
 *
 * @param acknowledgedSequence every write of the chain through this one has left the outbox
 * @param attempt see {@link BindingConflicts}
 * @param submitsOnRefusal whether a node that refuses the call passes it to the commit group
 * @param resendAgeMillis see {@link ChainedWrite#findResendAgeMillis}
 */
public record OutgoingWrite(
    StoredWrite write,
    long acknowledgedSequence,
    @Nullable String attempt,
    boolean submitsOnRefusal,
    long resendAgeMillis) {
  OutgoingWrite toLaterAttempt() {
    return BindingConflicts.FIRST_ATTEMPT.equals(attempt)
        ? new OutgoingWrite(write, acknowledgedSequence, null, submitsOnRefusal, resendAgeMillis)
        : this;
  }

  /** Returns this write without {@code field}, unless its outcome depends on that field. */
  OutgoingWrite omitField(String field) {
    return field.equals("resend_age_ms")
        ? new OutgoingWrite(write, acknowledgedSequence, attempt, submitsOnRefusal, 0)
        : this;
  }

  public void appendJson(StringBuilder json) {
    json.append(write.body()).setLength(json.length() - 1);
    if (acknowledgedSequence > 0) {
      json.append(",\"acknowledged_sequence\":").append(acknowledgedSequence);
    }
    if (attempt != null) {
      json.append(",\"attempt\":\"").append(attempt).append('"');
    }
    if (submitsOnRefusal) {
      json.append(",\"on_refusal\":\"submit\"");
    }
    if (resendAgeMillis > 0) {
      json.append(",\"resend_age_ms\":").append(resendAgeMillis);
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
