package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.api.DryRunReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Describes a write's status on one line. */
public final class WriteText {
  private WriteText() {}

  /** Returns, for example, {@code committed at CSN 9, merged: {"quantity":3}}. */
  public static String describeStatus(WriteReply reply) {
    StringBuilder text = new StringBuilder(formatName(reply.status()));
    if (reply.csn() != null) {
      text.append(" at CSN ").append(reply.csn());
    } else if (reply.durability() == WriteReply.Durability.SINGLE_DISK) {
      text.append(" on a single disk");
    }
    if (reply.conflictScope() == WriteReply.ConflictScope.SITE) {
      text.append(" with site scope");
    }
    if (reply.reason() != null) {
      text.append(reply.hasVerdict() ? ", " : ", predicted conflict ");
      text.append(reply.reason().code()).append(": ").append(reply.reason().message());
    } else {
      text.append(", ").append(formatName(reply.outcome()));
      if (reply.result() != null && !reply.result().isNull()) {
        text.append(": ").append(reply.result());
      }
    }
    WriteReply.Prediction predicted = reply.predicted();
    if (predicted != null) {
      text.append("; CHANGED, the prediction was ").append(formatName(predicted.outcome()));
      if (predicted.result() != null) {
        text.append(": ").append(predicted.result());
      }
    }
    return TextTable.escapeControls(text.toString());
  }

  static void printReply(Output output, WriteReply reply) {
    output.printResult(
        reply.session() + " " + reply.sequence() + ": " + describeStatus(reply),
        ApiJson.MAPPER.valueToTree(reply));
  }

  static void printDryRun(Output output, DryRunReply run) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "dry run at CSN %d: %s %s"
            .formatted(
                run.csn(),
                formatName(run.outcome()),
                run.reason() != null
                    ? run.reason().code() + ": " + run.reason().message()
                    : Objects.toString(run.result(), "")));
    for (DryRunReply.Change change : run.changes()) {
      lines.add(
          "  %s/%s  %s"
              .formatted(
                  change.partition(), change.key(), change.deleted() ? "deleted" : change.value()));
    }
    output.printResult(
        lines.stream().map(TextTable::escapeControls).collect(Collectors.joining("\n")),
        ApiJson.MAPPER.valueToTree(run));
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
