package io.oxbow.cli.bulk;

import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.NumberFormat;
import java.text.ParsePosition;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads numbers as spreadsheets spell them. Owned by one thread. */
final class NumberParser {
  /** Between them, they have each pair of decimal and grouping separators in common use. */
  private static final List<Locale> CANDIDATE_LOCALES =
      List.of(Locale.US, Locale.GERMANY, Locale.FRANCE, Locale.of("de", "CH"));

  private static final Pattern LEADING_ZERO = Pattern.compile("-?0");
  private static final Pattern SCIENTIFIC = Pattern.compile("-?\\d([.,]\\d+)?E[+-]\\d\\d");

  private static final Pattern PRINTED_FLOAT = Pattern.compile("-?\\d([.,]\\d+)?[eE]\\+\\d{2,3}");

  private final List<DecimalFormat> formats;

  /** Without a {@code locale}, a cell may have a meaning in each of several. */
  NumberParser(@Nullable Locale locale) {
    formats =
        (locale == null ? CANDIDATE_LOCALES : List.of(locale))
            .stream().map(NumberParser::createFormat).toList();
  }

  /**
   * Returns whether {@code cell} is in a spreadsheet's scientific notation and lacks integer
   * digits.
   */
  static boolean isRounded(String cell) {
    return cell.contains("E+")
        && parseScientific(cell).filter(number -> number.scale() < 0).isPresent();
  }

  /** Returns whether {@code cell} is a long number that a program printed with an exponent. */
  static boolean hasExponent(String cell) {
    return cell.indexOf('+') > 0 && PRINTED_FLOAT.matcher(cell).matches();
  }

  private static Optional<BigDecimal> parseScientific(String cell) {
    return Optional.of(cell)
        .filter(SCIENTIFIC.asMatchPredicate())
        .map(text -> new BigDecimal(text.replace(',', '.')));
  }

  /** Returns each value that {@code cell} may mean: none for text, and two if it is ambiguous. */
  NavigableSet<BigDecimal> parseCandidates(String cell) {
    String text = cell.startsWith("+") ? cell.substring(1) : cell;
    NavigableSet<BigDecimal> candidates = new TreeSet<>();
    parseScientific(text).ifPresent(candidates::add);
    for (DecimalFormat format : formats) {
      parseText(text, format, /* isGrouped= */ false).ifPresent(candidates::add);
      // The separator of 0.125 cannot be a grouping separator.
      if (!LEADING_ZERO.matcher(text).lookingAt()) {
        parseText(text, format, /* isGrouped= */ true).ifPresent(candidates::add);
      }
    }
    return candidates;
  }

  /** A strict format requires either all of its grouping separators or none. */
  private static Optional<BigDecimal> parseText(
      String text, DecimalFormat format, boolean isGrouped) {
    format.setGroupingUsed(isGrouped);
    ParsePosition position = new ParsePosition(0);
    return format.parse(localizeSymbols(text, format), position) instanceof BigDecimal number
            && position.getIndex() == text.length()
        ? Optional.of(number)
        : Optional.empty();
  }

  /** Locale data has typographic spaces, apostrophes and minus signs, which keyboards lack. */
  private static String localizeSymbols(String text, DecimalFormat format) {
    char grouping = format.getDecimalFormatSymbols().getGroupingSeparator();
    String localized =
        text.replace('-', format.getDecimalFormatSymbols().getMinusSign()).replace('\'', '\u2019');
    return Character.isSpaceChar(grouping)
        ? localized.replace(' ', grouping).replace('\u00A0', grouping).replace('\u202F', grouping)
        : localized;
  }

  private static DecimalFormat createFormat(Locale locale) {
    DecimalFormat format = (DecimalFormat) NumberFormat.getNumberInstance(locale);
    format.setParseBigDecimal(true);
    format.setStrict(true);
    return format;
  }
}
