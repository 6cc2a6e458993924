package io.oxbow.cli.data;

import io.oxbow.api.FleetRecord;
import io.oxbow.api.FleetReply;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.View;

/** Prints the reads whose partition is {@code *}. */
final class FleetOutput {
  private FleetOutput() {}

  /** A read across partitions has no tentative view, so that default stands for committed. */
  static FleetQuery applyView(FleetQuery query, View view) {
    return view == View.LATEST ? query.withLatestView() : query;
  }

  static void printPage(Output output, FleetReply page) {
    if (output.isJson()) {
      output.printResult("", page);
      return;
    }
    for (FleetRecord record : page.records()) {
      output.printLine(
          TextTable.escapeControls(
              "%s  %s  %s  (version %d)%s"
                  .formatted(
                      record.partition(),
                      record.key(),
                      record.value(),
                      record.version(),
                      GetCommand.formatRestriction(record.restriction()))));
    }
    ScanCommand.printPageEnd(output, page.next(), page.records().isEmpty());
  }
}
