package io.oxbow.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.std.JsonNodeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Keeps the text of the decimals in JSON trees. The store compares and hashes a decimal by its
 * text, whereas {@link BigDecimal} prints 5e0 as the integer 5, and -0.0 as 0.0.
 */
final class ExactNumbers {
  private static final int MAX_INTEGER_DIGITS = 19;

  private ExactNumbers() {}

  static SimpleModule createModule() {
    return new SimpleModule(ExactNumbers.class.getName())
        .addDeserializer(JsonNode.class, new TreeDeserializer())
        .addSerializer(BigDecimal.class, new DecimalSerializer());
  }

  /** A decimal that prints as it was written. */
  private static final class ParsedDecimal extends BigDecimal {
    private static final long serialVersionUID = 1;

    private final String text;

    ParsedDecimal(String text) {
      super(text);
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private static final class TreeDeserializer extends JsonNodeDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    public JsonNode deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      JsonParser exactParser =
          new JsonParserDelegate(parser) {
            @Override
            public BigDecimal getDecimalValue() throws IOException {
              return new ParsedDecimal(getText());
            }
          };
      return super.deserialize(exactParser, context);
    }
  }

  /** Writes a computed whole number, such as 510 with the scale -1, as an integer. */
  private static final class DecimalSerializer extends JsonSerializer<BigDecimal> {
    @Override
    public void serialize(BigDecimal value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      boolean isInteger =
          !(value instanceof ParsedDecimal)
              && value.scale() < 0
              && (long) value.precision() - value.scale() <= MAX_INTEGER_DIGITS;
      generator.writeNumber(isInteger ? value.setScale(0) : value);
    }
  }
}
