package io.oxbow.cli.bulk;

import io.oxbow.api.Reason;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import java.util.Locale;

/** Counts and prints what happens to an import's rows. Thread-safe. */
final class ImportReport implements ChunkUploader.Listener {
  record Summary(
      long recordCount,
      long importedCount,
      long uneditedCount,
      long rejectedCount,
      double seconds) {}

  private final Output output;
  private final ProgressMeter meter;
  private final long rowCount;
  private long importedCount;
  private long earlierCount;
  private long rejectedCount;

  ImportReport(Output output, ProgressMeter meter, long rowCount) {
    this.output = output;
    this.meter = meter;
    this.rowCount = rowCount;
  }

  @Override
  public synchronized void onCommitted(Chunk chunk, boolean isFromEarlierRun) {
    if (isFromEarlierRun) {
      earlierCount += chunk.rowCount();
    } else {
      importedCount += chunk.rowCount();
    }
    meter.reportProgress("Committed %,d of %,d rows", importedCount + earlierCount, rowCount);
  }

  @Override
  public synchronized void onRejected(Chunk chunk, Reason reason) {
    rejectedCount += chunk.rowCount();
    output.printProgress(
        TextTable.escapeControls(
            "line " + chunk.lineNumber() + ": " + reason.code() + ": " + reason.message()));
  }

  long getRowCount() {
    return rowCount;
  }

  synchronized boolean hasRejections() {
    return rejectedCount > 0;
  }

  synchronized void printSummary() {
    long uneditedCount = rowCount - importedCount - earlierCount - rejectedCount;
    double seconds = meter.getElapsedSeconds();
    String text =
        String.format(Locale.ROOT, "Imported %,d rows in %.1f s.", importedCount, seconds);
    if (earlierCount > 0) {
      text +=
          String.format(
              Locale.ROOT,
              " An earlier run had imported %,d; to load them again, pass --run with a new name.",
              earlierCount);
    }
    if (uneditedCount > 0) {
      text +=
          String.format(
              Locale.ROOT,
              " %,d are as exported and were not sent; to restore their values, pass --overwrite.",
              uneditedCount);
    }
    if (rejectedCount > 0) {
      text +=
          String.format(Locale.ROOT, " %,d were rejected; import only those again.", rejectedCount);
    }
    output.printResult(
        text, new Summary(rowCount, importedCount, uneditedCount, rejectedCount, seconds));
  }
}
