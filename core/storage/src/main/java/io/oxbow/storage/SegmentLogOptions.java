package io.oxbow.storage;

/**
 * The limits of a {@link SegmentLog}.
 *
 * @param segmentBytes the size from which the next record starts a new segment
 * @param maxPrewriteBytes the most zeros that are written ahead of the records; 0 for none
 */
public record SegmentLogOptions(long segmentBytes, int maxPrewriteBytes) {
  public static final SegmentLogOptions DEFAULTS = withSegmentBytes(16 << 20);

  public SegmentLogOptions {
    if (segmentBytes <= 0 || maxPrewriteBytes < 0) {
      throw new IllegalArgumentException(
          "segmentBytes %d must be positive and maxPrewriteBytes %d must not be negative"
              .formatted(segmentBytes, maxPrewriteBytes));
    }
  }

  public static SegmentLogOptions withSegmentBytes(long segmentBytes) {
    return new SegmentLogOptions(segmentBytes, (int) Math.min(segmentBytes, 256 << 10));
  }
}
