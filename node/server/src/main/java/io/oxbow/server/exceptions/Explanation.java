package io.oxbow.server.exceptions;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.Verdict;
import io.oxbow.service.SiteChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An exception in plain words, which every client shows alike.
 *
 * @param told what the scanner was told
 * @param happened the verdict with its reason, and the causes
 * @param winningSite the other site that the reason names, else the only competing one, else null
 * @param goods what the arguments and the results name, such as {@code pallet P1}
 */
public record Explanation(
    String told, String happened, @Nullable String winningSite, List<String> goods) {
  private static final int MAX_GOODS_COUNT = 20;
  private static final int MAX_COMPETITOR_COUNT = 3;
  private static final int MAX_VALUE_LENGTH = 200;

  public static Explanation create(ExceptionEntry entry, List<CompetingWrite> competitors) {
    String winningSite =
        entry.verdict().outcome() == Outcome.CONFLICT
                && entry.getReasonDetails().get("site") instanceof String site
                && !site.equals(entry.write().getSite())
            ? site
            : null;
    if (competitors.size() == 1) {
      winningSite = competitors.getFirst().change().site();
    }
    List<String> sentences = new ArrayList<>(List.of(describeVerdict(entry)));
    if (!competitors.isEmpty()) {
      sentences.add(describeCompetitors(competitors));
    }
    if (winningSite != null) {
      sentences.add("The winner was " + formatSite(winningSite) + ".");
    }
    entry.causes().forEach(cause -> sentences.add("Note: " + getMessage(cause) + "."));
    Set<String> goods = new LinkedHashSet<>(listGoods(entry));
    if (entry.verdict().outcome() != Outcome.CONFLICT) {
      addGoods(ExceptionEntry.decodeFields(entry.verdict().detail()), goods);
    }
    if (entry.getPredictedOutcome() != Outcome.CONFLICT) {
      addGoods(ExceptionEntry.decodeFields(entry.getPredictedDetail()), goods);
    }
    return new Explanation(
        describePrediction(entry), String.join(" ", sentences), winningSite, List.copyOf(goods));
  }

  private static String describeCompetitors(List<CompetingWrite> competitors) {
    int omittedCount = competitors.size() - MAX_COMPETITOR_COUNT;
    return competitors.stream()
        .limit(MAX_COMPETITOR_COUNT)
        .map(Explanation::describeCompetitor)
        .collect(
            Collectors.joining(
                "; ",
                "Before that, ",
                omittedCount > 0 ? "; and so did " + omittedCount + " more." : "."));
  }

  private static String describeCompetitor(CompetingWrite competitor) {
    SiteChange change = competitor.change();
    return "%s changed %s (%s, CSN %s)"
        .formatted(
            formatSite(change.site()),
            truncateText(competitor.key().getKey()),
            change.procedure().isEmpty() ? "an inline write" : change.procedure(),
            change.csn());
  }

  private static String formatSite(String site) {
    return site.equals(Catalog.HEADQUARTERS) ? "headquarters" : site;
  }

  /** Lists the arguments, at any depth, named {@code sku}, {@code dock} or {@code *_id}. */
  static List<String> listGoods(ExceptionEntry entry) {
    Set<String> goods = new LinkedHashSet<>();
    addGoods(ExceptionEntry.decodeFields(entry.getArguments()), goods);
    if (entry.verdict().outcome() == Outcome.MERGED) {
      addGoods(ExceptionEntry.decodeFields(entry.verdict().detail()), goods);
    }
    return List.copyOf(goods);
  }

  private static void addGoods(@Nullable Object value, Set<String> goods) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> addGoods(element, goods));
    } else if (value instanceof Map<?, ?> fields) {
      fields.forEach(
          (key, field) -> {
            String name = key.toString();
            if (field instanceof Map || field instanceof List) {
              addGoods(name.equals("alternatives") ? null : field, goods);
            } else if (field != null
                && goods.size() < MAX_GOODS_COUNT
                && (name.equals("sku") || name.equals("dock") || name.endsWith("_id"))) {
              goods.add(formatField(name, field));
            }
          });
    }
  }

  private static String describePrediction(ExceptionEntry entry) {
    byte[] detail = entry.getPredictedDetail();
    return switch (entry.getPredictedOutcome()) {
      case APPLIED -> "Done as requested" + formatResult(detail) + ".";
      case MERGED -> "Done with an alternative" + formatResult(detail) + ".";
      case CONFLICT ->
          detail == null ? "Will be rejected." : "Will be rejected: " + getMessage(detail) + ".";
      case DEFERRED -> "Accepted, with no prediction.";
    };
  }

  private static String describeVerdict(ExceptionEntry entry) {
    byte[] detail = entry.verdict().detail();
    if (entry.causes().stream()
        .map(cause -> ExceptionEntry.decodeFields(cause).get("code"))
        .anyMatch(ScheduledCalls.REJECTION_CAUSE_CODE::equals)) {
      return "Not done" + formatResult(detail) + ".";
    }
    return switch (entry.verdict().outcome()) {
      case CONFLICT ->
          entry.getCode().equals("dependency_rejected")
              ? "Not done, because it depends on an earlier write that was rejected."
              : "Rejected, and nothing was changed: " + getMessage(detail) + ".";
      case MERGED -> describeAlternative(entry);
      case APPLIED, DEFERRED ->
          Verdict.isWithheld(Outcome.APPLIED, detail)
              ? "Done; its result is withheld."
              : (entry.getPredictedOutcome() == Outcome.APPLIED
                          && entry.write().differsFromPrediction(Outcome.APPLIED, detail)
                      ? "Done, but with another result"
                      : "Done as requested")
                  + formatResult(detail)
                  + ".";
    };
  }

  /** A verdict has no reason for a merge, but its result shows which arguments were not granted. */
  private static String describeAlternative(ExceptionEntry entry) {
    Map<?, ?> arguments = ExceptionEntry.decodeFields(entry.getArguments());
    List<String> unavailable = new ArrayList<>();
    ExceptionEntry.decodeFields(entry.verdict().detail())
        .forEach(
            (name, granted) -> {
              Object requested = arguments.get(name);
              if (requested != null && !requested.equals(granted)) {
                unavailable.add(formatField(name.toString(), requested));
              }
            });
    return "Done with an alternative"
        + formatResult(entry.verdict().detail())
        + ", because "
        + (unavailable.isEmpty() ? "the request" : String.join(", ", unavailable))
        + " was not available when the write reached headquarters.";
  }

  private static String getMessage(byte @Nullable [] reason) {
    return String.valueOf(ExceptionEntry.decodeFields(reason).get("message"));
  }

  private static String formatResult(byte @Nullable [] result) {
    Object value = result == null ? null : Values.toJava(result);
    return value == null ? "" : " (" + truncateText(formatValue(value)) + ")";
  }

  private static String formatField(String name, @Nullable Object value) {
    String label = name.equals("sku") ? "SKU" : name.replaceFirst("_id$", "").replace('_', ' ');
    return truncateText(label + " " + formatValue(value));
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case Map<?, ?> fields ->
          // A stored map is sorted by name, which puts a slot's end before its start.
          fields.entrySet().stream()
              .sorted(Comparator.comparing(field -> field.getKey().equals("end")))
              .map(field -> formatField(field.getKey().toString(), field.getValue()))
              .collect(Collectors.joining(", "));
      case List<?> elements ->
          elements.stream().map(Explanation::formatValue).collect(Collectors.joining("; "));
      case null -> "none";
      default -> value.toString();
    };
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_VALUE_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_VALUE_LENGTH)) + "…";
  }
}
