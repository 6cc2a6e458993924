package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.oxbow.service.ChangePage;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import java.io.IOException;
import java.util.List;

/** The JSON of pages of records and changes. */
final class RecordJson {
  private static final SerializableString PARTITION = new SerializedString("partition");
  private static final SerializableString KEY = new SerializedString("key");
  private static final SerializableString VERSION = new SerializedString("version");

  private RecordJson() {}

  static void writePartitions(JsonGenerator json, List<String> names) throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("partitions");
    for (String name : names) {
      json.writeStartObject();
      json.writeStringField("name", name);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  /** The cursor precedes the records, so that a client can request the next page meanwhile. */
  static void writeFleetPage(JsonGenerator json, RecordPage page) throws IOException {
    json.writeStartObject();
    json.writeNumberField("csn", page.csn());
    json.writeStringField("next", page.next());
    json.writeArrayFieldStart("records");
    for (RecordResult record : page.records()) {
      json.writeStartObject();
      writeRecordFields(json, record);
      ResponseJson.writeRestriction(json, record);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  static void writeRecordPage(JsonGenerator json, RecordPage page) throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("records");
    for (RecordResult record : page.records()) {
      ResponseJson.writeRecord(json, record);
    }
    json.writeEndArray();
    json.writeStringField("next", page.next());
    json.writeNumberField("csn", page.csn());
    json.writeEndObject();
  }

  static void writeChangePage(JsonGenerator json, ChangePage page) throws IOException {
    json.writeStartObject();
    writeChangeFields(json, page);
    json.writeEndObject();
  }

  static void writeFleetChanges(JsonGenerator json, FleetChangePage changes) throws IOException {
    json.writeStartObject();
    json.writeNumberField("csn", changes.nodeCsn());
    if (changes.nextPart() != null) {
      json.writeStringField("next_part", changes.nextPart());
    }
    writeChangeFields(json, changes.page());
    json.writeEndObject();
  }

  private static void writeChangeFields(JsonGenerator json, ChangePage page) throws IOException {
    json.writeNumberField("from_csn", page.fromCsn());
    json.writeNumberField("to_csn", page.toCsn());
    json.writeArrayFieldStart("changes");
    for (RecordResult change : page.changes()) {
      json.writeStartObject();
      writeRecordFields(json, change);
      json.writeBooleanField("deleted", change.value() == null);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeRecordFields(JsonGenerator json, RecordResult record)
      throws IOException {
    json.writeFieldName(PARTITION);
    json.writeString(record.key().getPartition());
    json.writeFieldName(KEY);
    json.writeString(record.key().getKey());
    json.writeFieldName(VERSION);
    json.writeNumber(record.version());
    ResponseJson.writeValueField(json, "value", record.value());
  }
}
