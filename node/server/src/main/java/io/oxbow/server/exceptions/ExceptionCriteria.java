package io.oxbow.server.exceptions;

import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ListedException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects exceptions. A null field matches all.
 *
 * @param text occurs, in any case, in the procedure, arguments, verdict, explanation, principal or
 *     note
 */
public record ExceptionCriteria(
    State state,
    long throughCsn,
    @Nullable Long groupId,
    @Nullable String code,
    @Nullable String procedure,
    @Nullable String principal,
    @Nullable String text) {
  /** Which resolutions match. */
  public enum State {
    OPEN,
    RESOLVED,
    ALL;

    boolean includes(ListedException exception) {
      return this == ALL || (this == OPEN) == (exception.resolution() == null);
    }
  }

  public static ExceptionCriteria createThrough(long csn) {
    return new ExceptionCriteria(State.ALL, csn, null, null, null, null, null);
  }

  boolean matchesContent(ExceptionEntry entry) {
    return (code == null || entry.hasCode(code))
        && (procedure == null || procedure.equals(entry.write().getProcedure()))
        && (principal == null || principal.equals(entry.write().getSessionKey().getPrincipal()))
        && (text == null || matchesText(entry, text.toLowerCase(Locale.ROOT)));
  }

  private static boolean matchesText(ExceptionEntry entry, String lowerCaseText) {
    ExceptionResolution resolution = entry.listed().resolution();
    String procedure = entry.write().getProcedure();
    Explanation explanation = Explanation.create(entry, List.of());
    List<?> texts =
        List.of(
            procedure,
            procedure.replace('_', ' '),
            entry.write().getSessionKey().getPrincipal(),
            resolution == null ? "" : resolution.note(),
            explanation.told(),
            explanation.happened(),
            String.join(", ", explanation.goods()));
    return containsText(texts, lowerCaseText)
        || Stream.concat(
                Stream.of(entry.getArguments(), entry.verdict().detail()), entry.causes().stream())
            .filter(Objects::nonNull)
            .anyMatch(
                value ->
                    containsText(Values.toJava(value), lowerCaseText)
                        || containsText(Values.toJson(value), lowerCaseText));
  }

  /** Searches the strings of {@code value} as they are, which JSON would escape. */
  private static boolean containsText(@Nullable Object value, String lowerCaseText) {
    return switch (value) {
      case String string -> string.toLowerCase(Locale.ROOT).contains(lowerCaseText);
      case Map<?, ?> fields -> containsText(fields.values(), lowerCaseText);
      case Collection<?> elements ->
          elements.stream().anyMatch(element -> containsText(element, lowerCaseText));
      case null, default -> false;
    };
  }
}
