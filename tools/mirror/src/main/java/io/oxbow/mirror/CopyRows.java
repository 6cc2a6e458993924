package io.oxbow.mirror;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializerProvider;
import io.oxbow.api.ApiJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds the input of one {@code COPY} in PostgreSQL's binary format. One thread uses it. */
public final class CopyRows {
  private static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', -1, '\r', '\n', 0};
  private static final int JSONB_VERSION = 1;
  private static final Instant POSTGRES_EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  /** The limits of PostgreSQL's type numeric, before and after the decimal point. */
  private static final int MAX_INTEGER_DIGITS = 131_072;

  private static final int MAX_SCALE = 16_383;

  private final ByteArrayOutputStream json = new ByteArrayOutputStream();
  private final JsonGenerator jsonb;
  private final SerializerProvider serializers = ApiJson.MAPPER.getSerializerProviderInstance();
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 12);
  private int rowCount;

  public CopyRows() {
    // The flags and the length of the header's extension follow the signature.
    buffer.put(SIGNATURE).putInt(0).putInt(0);
    try {
      jsonb = new JsonbGenerator(ApiJson.MAPPER.createGenerator(json).setRootValueSeparator(null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns {@code text} without U+0000, which PostgreSQL cannot store. The noncharacter U+FFFF is
   * the escape, so different texts stay different.
   */
  static String escapeText(String text) {
    return text.replace("\uffff", "\uffff\uffff").replace("\0", "\uffff0");
  }

  public CopyRows startRow(int columnCount) {
    rowCount++;
    reserveBytes(Short.BYTES).putShort((short) columnCount);
    return this;
  }

  public CopyRows addLong(long value) {
    reserveBytes(Integer.BYTES + Long.BYTES).putInt(Long.BYTES).putLong(value);
    return this;
  }

  public CopyRows addText(@Nullable String text) {
    return addBytes(text == null ? null : escapeText(text).getBytes(StandardCharsets.UTF_8));
  }

  public CopyRows addJsonb(@Nullable JsonNode value) {
    json.reset();
    json.write(JSONB_VERSION);
    return appendJson(value);
  }

  /** The type json would store U+0000, but its operators fail on a value that has one. */
  CopyRows addJson(@Nullable JsonNode value) {
    json.reset();
    return appendJson(value);
  }

  /** Adds a column with the content of {@link #json}, followed by {@code value}. */
  private CopyRows appendJson(@Nullable JsonNode value) {
    if (value == null) {
      return addBytes(null);
    }
    try {
      value.serialize(jsonb, serializers);
      jsonb.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return addBytes(json.toByteArray());
  }

  CopyRows addBoolean(boolean value) {
    return addBytes(new byte[] {(byte) (value ? 1 : 0)});
  }

  CopyRows addTimestamp(Instant time) {
    return addLong(TimeUnit.MICROSECONDS.convert(Duration.between(POSTGRES_EPOCH, time)));
  }

  int getRowCount() {
    return rowCount;
  }

  /** Ends the input, and returns it. */
  public InputStream finishInput() {
    reserveBytes(Short.BYTES).putShort((short) -1);
    return new ByteArrayInputStream(buffer.array(), 0, buffer.position());
  }

  private CopyRows addBytes(byte @Nullable [] bytes) {
    if (bytes == null) {
      reserveBytes(Integer.BYTES).putInt(-1);
    } else {
      reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }
    return this;
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + byteCount).put(buffer.flip());
    }
    return buffer;
  }

  /** Changes what jsonb would refuse, since one such record would stop the mirror. */
  private static final class JsonbGenerator extends JsonGeneratorDelegate {
    JsonbGenerator(JsonGenerator target) {
      super(target);
    }

    @Override
    public void writeFieldName(String name) throws IOException {
      super.writeFieldName(escapeText(name));
    }

    @Override
    public void writeString(String text) throws IOException {
      super.writeString(escapeText(text));
    }

    @Override
    public void writeNumber(BigDecimal number) throws IOException {
      if (number.scale() > MAX_SCALE
          || (long) number.precision() - number.scale() > MAX_INTEGER_DIGITS) {
        super.writeString(number.toString());
      } else {
        super.writeNumber(number);
      }
    }
  }
}
