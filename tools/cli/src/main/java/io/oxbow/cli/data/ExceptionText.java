package io.oxbow.cli.data;

import io.oxbow.api.ExceptionGroupsReply;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.cli.TextTable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Describes exceptions in paragraphs. Times are in UTC, like those in the verdicts. */
final class ExceptionText {
  private ExceptionText() {}

  static String formatCount(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  static String formatEntries(List<ExceptionsReply.Entry> entries) {
    return entries.stream().map(ExceptionText::formatEntry).collect(Collectors.joining("\n\n"));
  }

  static String formatGroups(ExceptionGroupsReply page) {
    List<String> paragraphs = new ArrayList<>();
    for (ExceptionGroupsReply.Group group : page.groups()) {
      paragraphs.add(
          "Group %s: %s with digest %s, starting with\n%s"
              .formatted(
                  group.id(),
                  formatCount(group.count(), "exception"),
                  group.digest(),
                  formatEntry(group.first())));
    }
    if (page.countsByReplicaSet().size() > 1) {
      TextTable table = new TextTable("SITE", "EXCEPTIONS");
      page.countsByReplicaSet().forEach((name, count) -> table.addRow(name, count));
      paragraphs.add(table.toString());
    }
    if (page.groupCount() > 1) {
      paragraphs.add("Digest of all groups: " + page.digest());
    }
    paragraphs.add(
        String.format(
            Locale.ROOT,
            "%s; %,d open and %,d resolved exceptions",
            formatCount(page.groupCount(), "group"),
            page.openCount(),
            page.resolvedCount()));
    return String.join("\n\n", paragraphs);
  }

  private static String formatEntry(ExceptionsReply.Entry entry) {
    ExceptionsReply.Explanation explanation = entry.explanation();
    List<String> lines = new ArrayList<>();
    lines.add(
        "CSN %d: %s by %s at %s, %s [%s]"
            .formatted(
                entry.csn(),
                entry.procedure() == null ? "inline write" : entry.procedure(),
                entry.principal(),
                entry.site(),
                formatTime(entry.acceptedAt()),
                entry.code()));
    if (!explanation.goods().isEmpty()) {
      lines.add("  Goods:    " + String.join(", ", explanation.goods()));
    }
    lines.add("  Told:     " + explanation.told());
    lines.add("  Happened: " + explanation.happened());
    ExceptionsReply.Resolution resolution = entry.resolution();
    if (resolution != null) {
      lines.add(
          (resolution.retrySession() == null ? "  Resolved: " : "  Retried:  ")
              + "by %s, %s".formatted(resolution.principal(), formatTime(resolution.resolvedAt()))
              + (entry.tentative() ? " (not yet committed)" : "")
              + (resolution.note().isEmpty() ? "" : ": " + resolution.note()));
    }
    return lines.stream().map(TextTable::escapeControls).collect(Collectors.joining("\n"));
  }

  private static String formatTime(String time) {
    return Instant.parse(time).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
