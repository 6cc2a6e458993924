package io.oxbow.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A benchmark's parameters, figures and violations, in insertion order. Not thread-safe. */
public final class BenchmarkReport {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_LISTED_VIOLATIONS = 50;

  private final Map<String, Object> fields = new LinkedHashMap<>();
  private final List<String> violationMessages = new ArrayList<>();
  private long violationCount;

  public BenchmarkReport(String benchmarkName) {
    fields.put("benchmark", benchmarkName);
  }

  public void putFigure(Figure figure, Number value) {
    putField(figure.getJsonName(), value);
  }

  /**
   * Adds a parameter or an additional figure.
   *
   * @param name in snake case, with its unit as a suffix
   * @param value a string, number, boolean, list or map; a {@code Double} is rounded, and omitted
   *     unless it is finite
   */
  public void putField(String name, Object value) {
    if (!(value instanceof Double number) || Double.isFinite(number)) {
      fields.put(name, roundNumbers(value));
    }
  }

  /** Records a wrong answer. The run then fails. */
  public void addViolation(String message) {
    addViolations(1, List.of(message));
  }

  /** Records {@code count} wrong answers, of which {@code messages} are examples. */
  public void addViolations(long count, List<String> messages) {
    violationCount += count;
    messages.stream()
        .limit(MAX_LISTED_VIOLATIONS - violationMessages.size())
        .forEach(violationMessages::add);
  }

  public long getViolationCount() {
    return violationCount;
  }

  /** Returns the fields so far as one line of JSON, which says nothing about violations. */
  public String formatFields() {
    return MAPPER.valueToTree(fields).toString();
  }

  /** Prints a field a line, or one line of JSON, and returns the command's exit code. */
  public int printResult(PrintWriter output, boolean isJson) {
    Map<String, Object> allFields = new LinkedHashMap<>(fields);
    allFields.put("violations", violationCount);
    if (isJson) {
      if (!violationMessages.isEmpty()) {
        allFields.put("violation_messages", violationMessages);
      }
      output.println(MAPPER.valueToTree(allFields));
    } else {
      allFields.forEach((name, value) -> printField(output, name, value));
      violationMessages.forEach(message -> output.println("  " + message));
    }
    output.flush();
    return violationCount == 0 ? 0 : 1;
  }

  /** A map of lists is a table, and gets a line for each row. */
  private static void printField(PrintWriter output, String name, Object value) {
    if (value instanceof Map<?, ?> rows
        && rows.values().stream().anyMatch(List.class::isInstance)) {
      output.println(name);
      rows.forEach((key, row) -> printField(output, "  " + key, row));
    } else {
      output.printf("%-32s %s%n", name, value);
    }
  }

  private static Object roundNumbers(Object value) {
    return switch (value) {
      case Double number when Double.isFinite(number) && Math.abs(number) >= 1_000 ->
          Math.round(number);
      case Double number when Double.isFinite(number) ->
          BigDecimal.valueOf(number)
              .setScale(Math.abs(number) < 1 ? 3 : 2, RoundingMode.HALF_UP)
              .doubleValue();
      case List<?> list -> list.stream().map(BenchmarkReport::roundNumbers).toList();
      case Map<?, ?> map -> {
        Map<Object, Object> rounded = new LinkedHashMap<>();
        map.forEach((key, element) -> rounded.put(key, roundNumbers(element)));
        yield rounded;
      }
      default -> value;
    };
  }
}
