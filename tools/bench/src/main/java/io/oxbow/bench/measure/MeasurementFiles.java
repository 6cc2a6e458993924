package io.oxbow.bench.measure;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.IntCountsHistogram;

/** Stores measurements: in full as JSON, for merging, and as a timeline in CSV, for plotting. */
public final class MeasurementFiles {
  public static final String FILE_SUFFIX = ".measurements";

  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .registerModule(
              new SimpleModule()
                  .addSerializer(
                      AbstractHistogram.class, new StdDelegatingSerializer(new Encoder()))
                  .addDeserializer(
                      AbstractHistogram.class, new StdDelegatingDeserializer<>(new Decoder())));

  private record Document(int formatVersion, Measurements measurements) {}

  private MeasurementFiles() {}

  public static void writeMeasurements(Path file, Measurements measurements) throws IOException {
    MAPPER.writeValue(file.toFile(), new Document(FORMAT_VERSION, measurements));
  }

  public static Measurements readMeasurements(Path file) throws IOException {
    Document document = MAPPER.readValue(file.toFile(), Document.class);
    if (document.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          file
              + " has format_version "
              + document.formatVersion()
              + ", expected "
              + FORMAT_VERSION);
    }
    return document.measurements();
  }

  /** Writes a row per second. The column {@code second} counts from {@code originMicros}. */
  public static void writeTimeline(Path file, Measurements measurements, long originMicros)
      throws IOException {
    StringBuilder header = new StringBuilder("second,unix_time,backlog");
    for (LatencyKind kind : LatencyKind.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      header.append(",%1$s_count,%1$s_p50_ms,%1$s_p99_ms,%1$s_max_ms".formatted(name));
    }
    List<CharSequence> lines = new ArrayList<>(List.of(header));
    SortedSet<Long> seconds = new TreeSet<>(measurements.timeline().keySet());
    seconds.addAll(measurements.backlogTimeline().keySet());
    for (long second : seconds) {
      StringBuilder line = new StringBuilder();
      Long backlog = measurements.backlogTimeline().get(second);
      line.append(second - originMicros / WallClock.MICROS_PER_SECOND).append(',').append(second);
      line.append(',').append(backlog == null ? "" : backlog);
      for (LatencyKind kind : LatencyKind.values()) {
        LatencySummary summary = Measurements.getSummary(measurements.timeline(), second, kind);
        line.append(',').append(summary.getSampleCount());
        for (double percentile : new double[] {50, 99, 100}) {
          line.append(',');
          if (summary.getSampleCount() > 0) {
            line.append(summary.getPercentileMillis(percentile));
          }
        }
      }
      lines.add(line);
    }
    Files.write(file, lines);
  }

  private static final class Encoder extends StdConverter<AbstractHistogram, byte[]> {
    @Override
    public byte[] convert(AbstractHistogram histogram) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
    }
  }

  private static final class Decoder extends StdConverter<byte[], AbstractHistogram> {
    @Override
    public AbstractHistogram convert(byte[] bytes) {
      return IntCountsHistogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0);
    }
  }
}
