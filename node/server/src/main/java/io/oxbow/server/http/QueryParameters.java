package io.oxbow.server.http;

import static io.oxbow.server.http.ProblemException.createInvalid;
import static io.oxbow.server.http.ProblemException.quoteText;

import io.oxbow.api.Protocol;
import io.oxbow.service.ReadView;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request's query string. Every method throws {@link ProblemException} for a bad value. */
final class QueryParameters {
  /** The query parameter that every route takes. */
  static final String DROP_READ_GUARANTEES = "drop_read_guarantees";

  static final QueryParameters EMPTY = new QueryParameters(Map.of());

  private static final int DEFAULT_PAGE_SIZE = 1000;

  private final Map<String, String> values;

  private QueryParameters(Map<String, String> values) {
    this.values = values;
  }

  static QueryParameters parse(String query, List<String> allowedNames) {
    Map<String, String> values = new HashMap<>();
    for (String pair : query.replace('+', ' ').split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      int separator = pair.indexOf('=');
      String name = separator < 0 ? pair : pair.substring(0, separator);
      if (!allowedNames.contains(name) && !name.equals(DROP_READ_GUARANTEES)) {
        throw createInvalid(name, "unknown query parameter " + quoteText(name));
      }
      String value = separator < 0 ? "" : decodePercent(pair.substring(separator + 1), name);
      if (values.put(name, value) != null) {
        throw createInvalid(name, "query parameter " + name + " appears twice");
      }
    }
    return new QueryParameters(values);
  }

  /**
   * Decodes percent-encoded UTF-8. Netty's decoder substitutes U+FFFD for a bad sequence, which
   * would silently address another key.
   */
  static String decodePercent(String text, String field) {
    boolean isPlain = true;
    for (int index = 0; index < text.length() && isPlain; index++) {
      isPlain = text.charAt(index) != '%' && text.charAt(index) < 0x80;
    }
    if (isPlain) {
      return text;
    }
    ByteBuffer bytes = ByteBuffer.allocate(text.length());
    try {
      for (int index = 0; index < text.length(); ) {
        boolean isEscape = text.charAt(index) == '%';
        int value =
            isEscape ? HexFormat.fromHexDigits(text, index + 1, index + 3) : text.charAt(index);
        bytes.put((byte) value);
        index += isEscape ? 3 : 1;
      }
      return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createInvalid(field, field + " is not percent-encoded UTF-8");
    }
  }

  static long parseLong(String text, String field, long minimum, long maximum) {
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw createRangeError(field, minimum, maximum);
    }
    if (value < minimum || value > maximum) {
      throw createRangeError(field, minimum, maximum);
    }
    return value;
  }

  static ProblemException createRangeError(String field, long minimum, long maximum) {
    return createInvalid(field, field + " must be an integer from " + minimum + " to " + maximum);
  }

  /** Returns the value, or null if the parameter is absent or empty. */
  @Nullable String getText(String name) {
    String value = values.get(name);
    return value == null || value.isEmpty() ? null : value;
  }

  /** Returns {@code after} as a sequence or a CSN. */
  long getAfter() {
    return getLong("after", 0, 0, Long.MAX_VALUE - 1);
  }

  int getLimit() {
    return (int) getLong("limit", DEFAULT_PAGE_SIZE, 1, Protocol.MAX_PAGE_SIZE);
  }

  long getWaitMillis() {
    return getLong("wait_ms", 0, 0, Protocol.MAX_WAIT_MILLIS);
  }

  ReadView getView() {
    return switch (getText("view")) {
      case null -> ReadView.TENTATIVE;
      case "tentative" -> ReadView.TENTATIVE;
      case "committed" -> ReadView.COMMITTED;
      case "latest" -> ReadView.LATEST;
      default -> throw createInvalid("view", "view must be tentative, committed or latest");
    };
  }

  boolean getFlag(String name) {
    return switch (values.getOrDefault(name, "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createInvalid(name, name + " must be true or false");
    };
  }

  long getLong(String name, long defaultValue, long minimum, long maximum) {
    String text = getText(name);
    return text == null ? defaultValue : parseLong(text, name, minimum, maximum);
  }
}
