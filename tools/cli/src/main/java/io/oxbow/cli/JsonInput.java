package io.oxbow.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Parses the JSON that users give to commands. */
public final class JsonInput {
  /** Refuses duplicate fields and trailing text, and keeps every digit of a decimal. */
  public static final ObjectMapper MAPPER =
      ((JsonMapper) ApiJson.MAPPER)
          .copy()
          .rebuild()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** Only Jackson's parser with a table of names reports malformed UTF-8. */
  private static final ObjectReader BYTE_READER =
      MAPPER
          .reader()
          .with(
              ((JsonFactoryBuilder) MAPPER.getFactory().rebuild())
                  .enable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                  .build());

  private JsonInput() {}

  /** Reads {@code file}, or standard input for {@code -}. */
  public static ObjectNode readObject(Path file) throws IOException {
    byte[] content =
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    return parseObject(content, file.toString());
  }

  public static ObjectNode parseObject(String text, String source) throws IOException {
    return parseObject(text.getBytes(StandardCharsets.UTF_8), source);
  }

  private static ObjectNode parseObject(byte[] content, String source) throws IOException {
    try {
      JsonNode json = BYTE_READER.readTree(content);
      if (json instanceof ObjectNode object) {
        return object;
      }
      throw new CommandException(source + " is not a JSON object");
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " line " + e.getLocation().getLineNr();
      throw new CommandException(source + line + ": " + e.getOriginalMessage(), e);
    }
  }
}
