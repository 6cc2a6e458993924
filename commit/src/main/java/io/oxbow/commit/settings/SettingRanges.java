package io.oxbow.commit.settings;

/** Validates settings. */
final class SettingRanges {
  private SettingRanges() {}

  static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }
}
