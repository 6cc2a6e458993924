package io.oxbow.runtime;

/** Validates settings. Each check throws {@link IllegalArgumentException}, naming the setting. */
public final class SettingRanges {
  private SettingRanges() {}

  public static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }

  public static void checkPositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " is " + value + ", expected a positive number");
    }
  }
}
