package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.CopyCursor;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.RecordResult;
import java.io.IOException;
import java.util.Locale;

/** {@code GET /v1/copy}: the next page of a device's local copy. */
final class CopyEndpoint {
  private final NodeService service;
  private final PageEncoder encoder;

  CopyEndpoint(ApiContext api, PageEncoder encoder) {
    this.service = api.service();
    this.encoder = encoder;
  }

  void copyRecords(Exchange exchange) {
    CopyRequest request = parseRequest(exchange);
    exchange.getForkGuard().requireReadGuarantees(ForkGuard.Requirement.BEFORE_AND_AFTER_SERVING);
    exchange.<CopyPage>callService(
        responder -> service.copyRecords(exchange.getContext(), request, responder),
        page ->
            encoder.sendPage(
                exchange,
                page.entries().stream().mapToLong(CopyPage.Entry::countBytes).sum(),
                json -> writePage(json, page)));
  }

  private static CopyRequest parseRequest(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    String partition = RecordEndpoints.checkPartition(exchange, exchange.getPathParameter(0));
    String cursor = query.getText("after");
    try {
      return new CopyRequest(
          RecordKey.of(partition, RecordEndpoints.parsePrefix(query)),
          cursor == null ? null : CopyCursor.decode(cursor),
          query.getWaitMillis());
    } catch (MalformedDataException e) {
      throw ProblemException.createInvalid(
          "after", "after is not the cursor of a local copy: " + e.getMessage());
    }
  }

  private static void writePage(JsonGenerator json, CopyPage page) throws IOException {
    json.writeStartObject();
    json.writeStringField("reset", page.reset().name().toLowerCase(Locale.ROOT));
    json.writeArrayFieldStart("entries");
    for (CopyPage.Entry entry : page.entries()) {
      writeEntry(json, entry);
    }
    json.writeEndArray();
    json.writeBooleanField("current", page.cursor().watch().isCurrent());
    json.writeStringField("next", page.cursor().encode());
    json.writeNumberField("csn", page.csn());
    json.writeEndObject();
  }

  private static void writeEntry(JsonGenerator json, CopyPage.Entry entry) throws IOException {
    RecordResult committed = entry.committed();
    json.writeStartObject();
    json.writeStringField("key", committed.key().getKey());
    if (committed.value() != null) {
      json.writeObjectFieldStart("committed");
      ResponseJson.writeValueField(json, "value", committed.value());
      json.writeNumberField("version", committed.version());
      json.writeEndObject();
    }
    RecordResult tentative = entry.tentative();
    if (tentative != null) {
      json.writeObjectFieldStart("tentative");
      json.writeBooleanField("deleted", tentative.value() == null);
      ResponseJson.writeValueField(json, "value", tentative.value());
      json.writeEndObject();
    }
    json.writeEndObject();
  }
}
