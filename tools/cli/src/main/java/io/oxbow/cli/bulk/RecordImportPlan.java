package io.oxbow.cli.bulk;

import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Stores each row as a record. A row that returns to the record from which it was exported is sent
 * only if the user edited it, and applies only if nobody else has changed that record. Any other
 * row only creates a record.
 *
 * @param overwrite whether every row replaces the stored record
 */
record RecordImportPlan(
    CallValidator validator, String clusterId, boolean overwrite, boolean allowsUnknownPartition)
    implements ImportPlan {
  @Override
  public String getProcedure() {
    return Chunker.PROCEDURE;
  }

  @Override
  public boolean isCallPerRow() {
    return false;
  }

  /** Returns what the user can do about a rejection with {@code code}, to append to its message. */
  static String getAdvice(String code) {
    return switch (code) {
      case "record_changed" -> "; export that record again, or pass --overwrite";
      case "record_exists" -> "; remove that row, or pass --overwrite to replace existing records";
      default -> "";
    };
  }

  /** The chunks name the import, so they lack this argument, and imports of 0.6.0 can resume. */
  @Override
  public String formatArguments(Chunk chunk) {
    String arguments = ImportPlan.super.formatArguments(chunk);
    return overwrite ? arguments : "{\"create_only\":true," + arguments.substring(1);
  }

  @Override
  public long createChunks(RecordSource source, Consumer<Chunk> sink) throws IOException {
    Chunker chunker = new Chunker(sink, allowsUnknownPartition);
    Set<String> checkedPartitions = new HashSet<>();
    long rowCount =
        InputCheck.checkRecords(
            source,
            (record, canonicalValue) -> {
              if (checkedPartitions.add(record.partition())) {
                validator.checkCall(
                    record.lineNumber(),
                    Chunker.PROCEDURE,
                    Values.fromJava(
                        Map.of(
                            "partition",
                            record.partition(),
                            "records",
                            Map.of(),
                            "allow_unknown_partition",
                            allowsUnknownPartition)));
                if (!allowsUnknownPartition) {
                  validator.checkPartition(record.lineNumber(), record.partition());
                }
              }
              ExportedVersion version = record.exportedVersion();
              if (overwrite
                  || version == null
                  || !version.hasAddress(clusterId, record.partition(), record.key())) {
                chunker.addRecord(record, null);
              } else if (!record.isAsExported() && version.isEdited(canonicalValue)) {
                chunker.addRecord(record, version);
              }
            });
    chunker.flushChunks();
    return rowCount;
  }
}
