package io.oxbow.server.exceptions;

import io.oxbow.engine.ExceptionResolution;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ListedException;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects exceptions. A null field matches all.
 *
 * @param text occurs, in any case, in the procedure, arguments, verdict, principal or note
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
    return (code == null || code.equals(entry.getCode()))
        && (procedure == null || procedure.equals(entry.write().getProcedure()))
        && (principal == null || principal.equals(entry.write().getSessionKey().getPrincipal()))
        && (text == null || containsText(entry, text.toLowerCase(Locale.ROOT)));
  }

  private static boolean containsText(ExceptionEntry entry, String lowerCaseText) {
    ExceptionResolution resolution = entry.listed().resolution();
    return Stream.concat(
            Stream.of(
                entry.write().getProcedure(),
                entry.write().getSessionKey().getPrincipal(),
                resolution == null ? "" : resolution.note()),
            Stream.concat(
                    Stream.of(entry.getArguments(), entry.verdict().detail()),
                    entry.causes().stream())
                .filter(Objects::nonNull)
                .map(Values::toJson))
        .anyMatch(field -> field.toLowerCase(Locale.ROOT).contains(lowerCaseText));
  }
}
