package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ListedException;
import io.oxbow.server.exceptions.CompetingWrite;
import io.oxbow.server.exceptions.CsnPage;
import io.oxbow.server.exceptions.ExceptionEntry;
import io.oxbow.server.exceptions.ExceptionSelection;
import io.oxbow.server.exceptions.ExceptionSummary;
import io.oxbow.server.exceptions.Explanation;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the responses of {@link ExceptionEndpoints} at a node of {@code nodeSite}. */
record ExceptionJson(
    JsonGenerator json, String nodeSite, Map<Long, List<CompetingWrite>> competitorsByCsn) {
  /** About the JSON of an entry, without its write. */
  private static final int ENTRY_BYTES = 800;

  static long estimateBytes(List<ExceptionEntry> entries) {
    return entries.stream().mapToLong(entry -> ENTRY_BYTES + entry.write().getLength()).sum();
  }

  void writeEntries(List<ExceptionEntry> entries) throws IOException {
    for (ExceptionEntry entry : entries) {
      writeEntry(entry);
    }
  }

  void writeSummary(ExceptionSummary summary, long afterCsn) throws IOException {
    json.writeStartObject();
    json.writeNumberField("open_count", summary.getOpenCount());
    json.writeNumberField("resolved_count", summary.getResolvedCount());
    json.writeNumberField("group_count", summary.getGroupCount());
    json.writeNumberField("last_csn", summary.getLastCsn());
    writeHashField("digest", summary.getDigest());
    json.writeObjectFieldStart("counts_by_replica_set");
    for (Map.Entry<String, Long> count : summary.getCountsBySet().entrySet()) {
      json.writeNumberField(count.getKey(), count.getValue());
    }
    json.writeEndObject();
    json.writeArrayFieldStart("groups");
    for (ExceptionSummary.Group group : summary.getPage().getItems()) {
      json.writeStartObject();
      writeHashField("id", group.getId());
      json.writeNumberField("count", group.getCount());
      json.writeNumberField("last_csn", group.getLastCsn());
      writeHashField("digest", group.getDigest());
      json.writeFieldName("first");
      writeEntry(group.getFirst());
      json.writeEndObject();
    }
    json.writeEndArray();
    writeCursorFields(summary.getPage(), afterCsn);
    json.writeEndObject();
  }

  /**
   * @param hasAllMatches whether the scan continued after the selection was full
   * @param computeNewDigest returns a batch's digest after the change, or null if it is unknown
   */
  void writeChange(
      ExceptionSelection selection,
      boolean isTentative,
      boolean hasAllMatches,
      Function<ExceptionSelection.Batch, @Nullable Long> computeNewDigest)
      throws IOException {
    json.writeStartObject();
    json.writeNumberField("count", selection.getSelectedCount());
    json.writeBooleanField("tentative", isTentative);
    json.writeBooleanField("has_more", selection.hasMore());
    if (hasAllMatches) {
      writeHashField("remaining_digest", selection.getRemainingDigest());
    }
    json.writeArrayFieldStart("changed");
    for (ExceptionSelection.Batch batch : selection.getBatches()) {
      json.writeStartObject();
      json.writeStringField("replica_set", batch.replicaSet());
      Long digest = computeNewDigest.apply(batch);
      if (digest != null) {
        writeHashField("digest", digest);
      }
      json.writeArrayFieldStart("csns");
      for (long csn : batch.csns()) {
        json.writeNumber(csn);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeHashField(String name, long hash) throws IOException {
    json.writeStringField(name, HexFormat.of().toHexDigits(hash));
  }

  private void writeCursorFields(CsnPage<?> page, long afterCsn) throws IOException {
    json.writeNumberField("next", page.getNextCursor(afterCsn));
    json.writeBooleanField("has_more", page.hasMore());
  }

  private void writeEntry(ExceptionEntry entry) throws IOException {
    ListedException listed = entry.listed();
    json.writeStartObject();
    ResponseJson.writeOriginFields(json, listed.getCsn(), entry.write());
    json.writeStringField("id", entry.computeId());
    json.writeNumberField("verdict_csn", entry.verdict().csn());
    writeHashField("digest", listed.computeDigest());
    if (!entry.write().isInline()) {
      json.writeStringField("procedure", entry.write().getProcedure());
      ResponseJson.writeValueField(json, "args", entry.getArguments());
    }
    json.writeObjectFieldStart("predicted");
    ResponseJson.writeOutcomeFields(json, entry.getPredictedOutcome(), entry.getPredictedDetail());
    json.writeEndObject();
    json.writeObjectFieldStart("verdict");
    ResponseJson.writeOutcomeFields(json, entry.verdict().outcome(), entry.verdict().detail());
    json.writeEndObject();
    json.writeArrayFieldStart("causes");
    for (byte[] cause : entry.causes()) {
      Values.writeJson(cause, json);
    }
    json.writeEndArray();
    json.writeStringField("replica_set", listed.replicaSet());
    json.writeStringField("code", entry.getCode());
    json.writeBooleanField("retryable", entry.findRetryObstacle(nodeSite) == null);
    json.writeBooleanField("tentative", listed.isTentative());
    writeExplanation(
        Explanation.create(entry, competitorsByCsn.getOrDefault(listed.getCsn(), List.of())));
    if (listed.resolution() != null) {
      writeResolution(listed.resolution());
    }
    json.writeEndObject();
  }

  private void writeExplanation(Explanation explanation) throws IOException {
    json.writeObjectFieldStart("explanation");
    json.writeStringField("told", explanation.told());
    json.writeStringField("happened", explanation.happened());
    if (explanation.winningSite() != null) {
      json.writeStringField("winning_site", explanation.winningSite());
    }
    json.writeArrayFieldStart("goods");
    for (String name : explanation.goods()) {
      json.writeString(name);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeResolution(ExceptionResolution resolution) throws IOException {
    json.writeObjectFieldStart("resolution");
    json.writeStringField("principal", resolution.principal());
    json.writeStringField("site", resolution.site());
    json.writeStringField("resolved_at", Instant.ofEpochMilli(resolution.timeMillis()).toString());
    json.writeStringField("note", resolution.note());
    if (resolution.retrySession() != null) {
      json.writeStringField("retry_session", resolution.retrySession());
    }
    json.writeEndObject();
  }
}
