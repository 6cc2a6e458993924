package io.oxbow.engine.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts canonical values (see {@link Encoding}) to and from JSON and plain Java objects.
 *
 * <p>The {@code from} and {@code read} methods throw {@link MalformedDataException}, with a message
 * for the client, for a duplicate key, an unpaired surrogate, an integer beyond 64 bits or an
 * exceeded limit. The other conversions expect a valid value. Thread-safe.
 */
public final class Values {
  /** The most lists and maps that may be nested in one another. */
  public static final int MAX_DEPTH = 64;

  public static final int MAX_BYTES = 4 << 20;

  private static final JsonFactory JSON =
      createJsonFactory(StreamReadConstraints.DEFAULT_MAX_DEPTH);

  private Values() {}

  /**
   * A valid value that {@link #fromJava} copies as it is. {@link #toJava} loses a number's text.
   */
  public static final class Encoded {
    private final byte[] value;

    public Encoded(byte[] value) {
      this.value = value;
    }
  }

  /**
   * Returns a factory whose parsers read every field name that a value can have, and share no table
   * of names. Record keys are field names, and Jackson takes the collisions of keys such as {@code
   * DC1-A10-B20-L05} for an attack, also in later inputs.
   */
  public static JsonFactory createJsonFactory(int maxDepth) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(MAX_BYTES)
                .build())
        .build();
  }

  /** Checks bytes from an untrusted source. */
  public static void validate(byte[] value) {
    ValueValidator.validate(value, 0, value.length, MAX_DEPTH);
  }

  /**
   * Reads the value that starts at the parser's current token, or at its first token if it has none
   * yet. The parser is left on the value's last token.
   */
  public static byte[] readJson(JsonParser parser) throws IOException {
    if (!parser.hasCurrentToken()) {
      parser.nextToken();
    }
    ValueBuilder builder = new ValueBuilder();
    addJsonValue(parser, builder);
    return builder.build();
  }

  public static void writeJson(byte[] value, JsonGenerator generator) throws IOException {
    writeJsonValue(value, 0, generator);
  }

  public static byte[] fromJson(String json) {
    try (JsonParser parser = JSON.createParser(json)) {
      byte[] value = readJson(parser);
      if (parser.nextToken() != null) {
        throw new MalformedDataException("JSON value is followed by more input");
      }
      return value;
    } catch (IOException e) {
      throw new MalformedDataException("invalid JSON: " + e.getMessage(), e);
    }
  }

  public static String toJson(byte[] value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      writeJson(value, generator);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /**
   * Encodes null, a Boolean, an Integer, a Long, a BigDecimal, a String, a Collection or a Map with
   * String keys. The iteration order of a map does not affect the result.
   */
  public static byte[] fromJava(@Nullable Object object) {
    ValueBuilder builder = new ValueBuilder();
    addObject(object, builder);
    return builder.build();
  }

  /** Returns null, a Boolean, a Long, a BigDecimal, a String, a List, or a Map in key order. */
  public static @Nullable Object toJava(byte[] value) {
    return toJava(value, 0);
  }

  /** Decodes the value that starts at {@code offset}. */
  public static @Nullable Object toJava(byte[] buffer, int offset) {
    return switch (Encoding.getType(buffer, offset)) {
      case NULL -> null;
      case BOOL -> buffer[offset] == Encoding.TRUE;
      case INT -> Encoding.readInt(buffer, offset);
      case DECIMAL -> new BigDecimal(Encoding.readString(buffer, offset));
      case STRING -> Encoding.readString(buffer, offset);
      case LIST -> decodeList(buffer, offset);
      case MAP -> decodeMap(buffer, offset);
    };
  }

  /** Decodes a value that must be a map. */
  public static Map<String, @Nullable Object> toJavaMap(byte[] value) {
    if (value[0] != Encoding.MAP) {
      throw new MalformedDataException("expected a map, found " + Encoding.getType(value, 0));
    }
    return decodeMap(value, 0);
  }

  private static void addJsonValue(JsonParser parser, ValueBuilder builder) throws IOException {
    switch (parser.currentToken()) {
      case VALUE_NULL -> builder.addNull();
      case VALUE_TRUE, VALUE_FALSE -> builder.addBoolean(parser.getBooleanValue());
      case VALUE_NUMBER_INT -> {
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          throw new MalformedDataException("integer does not fit in 64 bits");
        }
        builder.addInt(parser.getLongValue());
      }
      case VALUE_NUMBER_FLOAT -> builder.addDecimal(parser.getText());
      case VALUE_STRING -> builder.addString(parser.getText());
      case START_ARRAY -> {
        int contentStart = builder.beginContainer();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          addJsonValue(parser, builder);
        }
        builder.endList(contentStart);
      }
      case START_OBJECT -> {
        int contentStart = builder.beginContainer();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          builder.addString(parser.currentName());
          parser.nextToken();
          addJsonValue(parser, builder);
        }
        builder.endMap(contentStart);
      }
      case null, default -> throw new MalformedDataException("expected a JSON value");
    }
  }

  private static void writeJsonValue(byte[] buffer, int offset, JsonGenerator generator)
      throws IOException {
    int end = Encoding.getEnd(buffer, offset);
    switch (Encoding.getType(buffer, offset)) {
      case NULL -> generator.writeNull();
      case BOOL -> generator.writeBoolean(buffer[offset] == Encoding.TRUE);
      case INT -> generator.writeNumber(Encoding.readInt(buffer, offset));
      case DECIMAL -> generator.writeNumber(Encoding.readString(buffer, offset));
      case STRING -> generator.writeString(Encoding.readString(buffer, offset));
      case LIST -> {
        generator.writeStartArray();
        int element = Encoding.getContentStart(buffer, offset);
        for (; element < end; element = Encoding.getEnd(buffer, element)) {
          writeJsonValue(buffer, element, generator);
        }
        generator.writeEndArray();
      }
      case MAP -> {
        generator.writeStartObject();
        for (int key = Encoding.getContentStart(buffer, offset); key < end; ) {
          int value = Encoding.getEnd(buffer, key);
          generator.writeFieldName(Encoding.readString(buffer, key));
          writeJsonValue(buffer, value, generator);
          key = Encoding.getEnd(buffer, value);
        }
        generator.writeEndObject();
      }
    }
  }

  private static void addObject(@Nullable Object object, ValueBuilder builder) {
    switch (object) {
      case null -> builder.addNull();
      case Boolean flag -> builder.addBoolean(flag);
      case Integer number -> builder.addInt(number);
      case Long number -> builder.addInt(number);
      case BigDecimal number -> builder.addDecimal(formatDecimal(number));
      case String text -> builder.addString(text);
      case Encoded encoded -> builder.addEncoded(encoded.value);
      case Collection<?> elements -> {
        int contentStart = builder.beginContainer();
        for (Object element : elements) {
          addObject(element, builder);
        }
        builder.endList(contentStart);
      }
      case Map<?, ?> entries -> {
        int contentStart = builder.beginContainer();
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          builder.addString((String) entry.getKey());
          addObject(entry.getValue(), builder);
        }
        builder.endMap(contentStart);
      }
      default -> throw new IllegalArgumentException("cannot encode a " + object.getClass());
    }
  }

  /**
   * The usual text of a decoded number can exceed the limits that its source kept, so the point
   * moves until the text fits. One of those positions is that of the source.
   */
  private static String formatDecimal(BigDecimal number) {
    String text = number.scale() == 0 ? number + "e0" : number.toString();
    for (int fractionDigits = 0;
        !ValueValidator.isDecimal(text) && fractionDigits < ValueValidator.MAX_DECIMAL_LENGTH;
        fractionDigits++) {
      long exponent = (long) fractionDigits - number.scale();
      text =
          new BigDecimal(number.unscaledValue(), fractionDigits).toPlainString()
              + (exponent == 0 && fractionDigits > 0 ? "" : "e" + exponent);
    }
    return text;
  }

  private static List<@Nullable Object> decodeList(byte[] buffer, int offset) {
    List<@Nullable Object> list = new ArrayList<>();
    int end = Encoding.getEnd(buffer, offset);
    int element = Encoding.getContentStart(buffer, offset);
    for (; element < end; element = Encoding.getEnd(buffer, element)) {
      list.add(toJava(buffer, element));
    }
    return list;
  }

  private static Map<String, @Nullable Object> decodeMap(byte[] buffer, int offset) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    int end = Encoding.getEnd(buffer, offset);
    for (int key = Encoding.getContentStart(buffer, offset); key < end; ) {
      int value = Encoding.getEnd(buffer, key);
      map.put(Encoding.readString(buffer, key), toJava(buffer, value));
      key = Encoding.getEnd(buffer, value);
    }
    return map;
  }
}
