package io.oxbow.replication.digest;

import io.oxbow.replication.state.KeyRange;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of a diverged range, which the damage marker carries to the node's repair. */
public final class DivergedRanges {
  private static final Pattern SUFFIX =
      Pattern.compile("\\(keys ((?:[0-9a-f]{2})+) to ((?:[0-9a-f]{2})+)\\)$");

  private DivergedRanges() {}

  public static String formatRange(KeyRange range) {
    HexFormat hex = HexFormat.of();
    return "(keys %s to %s)"
        .formatted(hex.formatHex(range.startKey()), hex.formatHex(range.endKey()));
  }

  /** Returns the range with which {@code reason} ends, or null if it describes other damage. */
  public static @Nullable KeyRange parseRange(String reason) {
    Matcher matcher = SUFFIX.matcher(reason);
    HexFormat hex = HexFormat.of();
    return matcher.find()
        ? new KeyRange(hex.parseHex(matcher.group(1)), hex.parseHex(matcher.group(2)))
        : null;
  }
}
