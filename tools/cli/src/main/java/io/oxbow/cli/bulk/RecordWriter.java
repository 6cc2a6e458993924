package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SerializerProvider;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;

/** Writes a partition's records in an export format. The caller flushes and closes the writer. */
final class RecordWriter implements Consumer<PartitionSnapshot.Entry> {
  private final Writer writer;
  private final String clusterId;
  private final String partition;
  private final List<String> fields;
  private final FileFormat format;
  private final JsonGenerator generator;
  private final SerializerProvider serializers = JsonInput.MAPPER.getSerializerProviderInstance();
  private long recordCount;

  /** A CSV file has a column for each of {@code fields}, or without any, one of JSON values. */
  RecordWriter(
      Writer writer, FileFormat format, String clusterId, String partition, List<String> fields)
      throws IOException {
    this(writer, format, clusterId, partition, fields, /* withHeader= */ true);
  }

  RecordWriter(
      Writer writer,
      FileFormat format,
      String clusterId,
      String partition,
      List<String> fields,
      boolean withHeader)
      throws IOException {
    this.writer = writer;
    this.clusterId = clusterId;
    this.partition = partition;
    this.fields = fields;
    this.format = format;
    generator =
        JsonInput.MAPPER
            .createGenerator(writer)
            .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
            .setRootValueSeparator(null);
    if (format == FileFormat.CSV && withHeader) {
      List<String> header = new ArrayList<>(ImportLayout.EXPORTED_ADDRESS);
      header.addAll(fields.isEmpty() ? List.of(ImportLayout.EXPORTED_VALUE) : fields);
      header.add(ExportedVersion.FIELD_NAME);
      CSVFormat.RFC4180.printRecord(
          writer, header.stream().map(SpreadsheetText::protectText).toArray());
    }
  }

  @Override
  public void accept(PartitionSnapshot.Entry entry) {
    recordCount++;
    try {
      switch (format) {
        case CSV -> CSVFormat.RFC4180.printRecord(writer, formatRow(entry).toArray());
        case JSONL -> writeLine(entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long getRecordCount() {
    return recordCount;
  }

  private void writeLine(PartitionSnapshot.Entry entry) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("partition", partition);
    generator.writeStringField("key", entry.key());
    generator.writeFieldName(ImportLayout.EXPORTED_VALUE);
    entry.value().serialize(generator, serializers);
    generator.writeStringField(ExportedVersion.FIELD_NAME, formatVersion(entry));
    generator.writeEndObject();
    generator.writeRaw('\n');
    generator.flush();
  }

  private List<String> formatRow(PartitionSnapshot.Entry entry) {
    List<String> row = new ArrayList<>();
    row.add(SpreadsheetText.protectText(partition));
    row.add(SpreadsheetText.protectText(entry.key()));
    if (fields.isEmpty()) {
      row.add(entry.value().toString());
    }
    fields.forEach(field -> row.add(ExportedCells.formatCell(entry.value().path(field))));
    row.add(formatVersion(entry));
    return row;
  }

  private String formatVersion(PartitionSnapshot.Entry entry) {
    byte[] record = Values.fromJson(entry.value().toString());
    byte[] row = null;
    if (!fields.isEmpty()) {
      Map<String, byte[]> values = MapValues.splitMap(record);
      values.keySet().retainAll(fields);
      fields.forEach(field -> values.putIfAbsent(field, Values.fromJava(null)));
      row = MapValues.joinMap(values);
    }
    return ExportedVersion.create(clusterId, partition, entry.key(), record, row).formatText();
  }
}
