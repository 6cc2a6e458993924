package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.ResultChange;
import io.oxbow.service.NodeService;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The JSON objects that several responses share, streamed straight from canonical values. */
final class ResponseJson {
  static final JsonFactory FACTORY = new JsonFactory();

  // A batch writes each of these 1,000 times, so they are encoded in advance.
  private static final SerializableString SESSION = new SerializedString("session");
  private static final SerializableString SEQUENCE = new SerializedString("sequence");
  private static final SerializableString CONTENT_HASH = new SerializedString("content_hash");
  private static final SerializableString STATUS = new SerializedString("status");
  private static final SerializableString TENTATIVE = new SerializedString("tentative");
  private static final SerializableString COMMITTED = new SerializedString("committed");
  private static final SerializableString REJECTED = new SerializedString("rejected");
  private static final SerializableString CSN = new SerializedString("csn");
  private static final SerializableString DURABILITY = new SerializedString("durability");
  private static final SerializableString REPLICATED = new SerializedString("replicated");
  private static final SerializableString SINGLE_DISK = new SerializedString("single_disk");
  private static final SerializableString CONFLICT_SCOPE = new SerializedString("conflict_scope");
  private static final SerializableString SITE = new SerializedString("site");
  private static final SerializableString FLEET = new SerializedString("fleet");
  private static final SerializableString OUTCOME = new SerializedString("outcome");
  private static final SerializableString APPLIED = new SerializedString("applied");
  private static final SerializableString MERGED = new SerializedString("merged");
  private static final SerializableString CONFLICT = new SerializedString("conflict");
  private static final SerializableString DEFERRED = new SerializedString("deferred");
  private static final SerializableString RESULT = new SerializedString("result");
  private static final SerializableString REASON = new SerializedString("reason");
  private static final SerializableString CHANGED = new SerializedString("changed");
  private static final SerializableString OBSERVATIONS = new SerializedString("observations");
  private static final SerializableString PRINCIPAL = new SerializedString("principal");
  private static final SerializableString ACCEPTED_AT = new SerializedString("accepted_at");

  private ResponseJson() {}

  /** Asks {@code service} now, so that any thread may encode {@code results} later. */
  static LongPredicate readUnprotectedCsns(
      NodeService service, List<? extends WriteResult> results) {
    Set<Long> csns = new HashSet<>();
    for (WriteResult result : results) {
      if (result instanceof WriteStatus status
          && !status.isTentative()
          && service.isUnprotected(status.csn())) {
        csns.add(status.csn());
      }
    }
    return csns::contains;
  }

  /** Writes a status. An acknowledgement states its durability even if it has a verdict. */
  static void writeWriteStatus(
      JsonGenerator json,
      LongPredicate isUnprotected,
      WriteStatus status,
      boolean isAcknowledgement)
      throws IOException {
    json.writeStartObject();
    json.writeFieldName(SESSION);
    json.writeString(status.session());
    json.writeFieldName(SEQUENCE);
    json.writeNumber(status.sequence());
    json.writeFieldName(CONTENT_HASH);
    json.writeString(HexFormat.of().toHexDigits(status.contentHash()));
    json.writeFieldName(STATUS);
    if (status.isTentative()) {
      json.writeString(TENTATIVE);
    } else {
      json.writeString(status.isRejected() ? REJECTED : COMMITTED);
      json.writeFieldName(CSN);
      json.writeNumber(status.csn());
      if (isUnprotected.test(status.csn())) {
        json.writeBooleanField("unprotected", true);
      }
    }
    if (status.isTentative() || isAcknowledgement) {
      json.writeFieldName(DURABILITY);
      json.writeString(isSingleDisk(status) ? SINGLE_DISK : REPLICATED);
    }
    if (status.isTentative()) {
      json.writeFieldName(CONFLICT_SCOPE);
      json.writeString(status.hasSiteScope() ? SITE : FLEET);
    }
    writeOutcomeFields(json, status.outcome(), status.detail());
    ResultChange change = status.change();
    if (change != null) {
      json.writeFieldName(CHANGED);
      json.writeBoolean(change.isChanged());
      if (change.predictedOutcome() != null) {
        json.writeObjectFieldStart("predicted");
        writeOutcomeFields(json, change.predictedOutcome(), change.predictedResult());
        json.writeEndObject();
      }
    }
    FirstAcceptance acceptance = status.firstAcceptance();
    if (acceptance != null && isAcknowledgement) {
      json.writeFieldName(OBSERVATIONS);
      json.writeString(acceptance.encode());
    }
    json.writeEndObject();
  }

  static boolean isSingleDisk(WriteStatus status) {
    return status.isTentative() && status.singleDisk();
  }

  static void writeWriteStatuses(
      JsonGenerator json, LongPredicate isUnprotected, String field, List<WriteStatus> statuses)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (WriteStatus status : statuses) {
      writeWriteStatus(json, isUnprotected, status, false);
    }
    json.writeEndArray();
  }

  /** Writes the id of the write that ran at {@code csn}, and where and when it was accepted. */
  static void writeOriginFields(JsonGenerator json, long csn, Write write) throws IOException {
    writeOriginFields(
        json,
        csn,
        write.getSessionKey(),
        write.getSequence(),
        write.getSite(),
        write.getAcceptTimeMillis());
  }

  static void writeOriginFields(
      JsonGenerator json,
      long csn,
      SessionKey session,
      long sequence,
      String site,
      long acceptTimeMillis)
      throws IOException {
    json.writeFieldName(CSN);
    json.writeNumber(csn);
    json.writeFieldName(PRINCIPAL);
    json.writeString(session.getPrincipal());
    json.writeFieldName(SESSION);
    json.writeString(session.getSession());
    json.writeFieldName(SEQUENCE);
    json.writeNumber(sequence);
    json.writeFieldName(SITE);
    json.writeString(site);
    json.writeFieldName(ACCEPTED_AT);
    json.writeString(Instant.ofEpochMilli(acceptTimeMillis).toString());
  }

  /** Writes the status that a verdict's {@code outcome} means, the outcome and its detail. */
  static void writeVerdictFields(JsonGenerator json, Outcome outcome, byte @Nullable [] detail)
      throws IOException {
    json.writeFieldName(STATUS);
    json.writeString(outcome == Outcome.CONFLICT ? REJECTED : COMMITTED);
    writeOutcomeFields(json, outcome, detail);
  }

  static void writeOutcomeFields(JsonGenerator json, Outcome outcome, byte @Nullable [] detail)
      throws IOException {
    json.writeFieldName(OUTCOME);
    json.writeString(
        switch (outcome) {
          case APPLIED -> APPLIED;
          case MERGED -> MERGED;
          case CONFLICT -> CONFLICT;
          case DEFERRED -> DEFERRED;
        });
    if (detail != null) {
      json.writeFieldName(outcome == Outcome.CONFLICT ? REASON : RESULT);
      Values.writeJson(detail, json);
    }
  }

  static void writeRecord(JsonGenerator json, RecordResult record) throws IOException {
    json.writeStartObject();
    json.writeStringField("key", record.key().getKey());
    writeValueField(json, "value", record.value());
    json.writeNumberField("version", record.version());
    json.writeBooleanField("tentative", record.tentative());
    json.writeNumberField("csn", record.csn());
    writeRestriction(json, record);
    json.writeEndObject();
  }

  static void writeRestriction(JsonGenerator json, RecordResult record) throws IOException {
    byte[] restriction = record.restriction();
    if (restriction != null && restriction.length > 0) {
      writeValueField(json, "restriction", restriction);
    }
  }

  static void writeValueField(JsonGenerator json, String field, byte @Nullable [] value)
      throws IOException {
    if (value != null) {
      json.writeFieldName(field);
      Values.writeJson(value, json);
    }
  }

  static void writeProblem(JsonGenerator json, Refusal refusal, JsonBody extraFields)
      throws IOException {
    int status = refusal.code().getHttpStatus();
    json.writeStartObject();
    json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    json.writeNumberField("status", status);
    json.writeStringField("code", refusal.code().getCode());
    json.writeStringField("detail", refusal.message());
    if (refusal.field() != null) {
      json.writeStringField("field", refusal.field());
    }
    json.writeBooleanField("retry_safe", refusal.code().isRetrySafe());
    if (refusal.expectedSequence() != 0) {
      json.writeNumberField("expected_sequence", refusal.expectedSequence());
    }
    extraFields.writeTo(json);
    json.writeEndObject();
  }
}
