package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;

/** Reads a request body that must be exactly one JSON object. */
final class RequestJson {
  /** The deepest value, inside a write, inside a batch. */
  private static final int MAX_DEPTH = Values.MAX_DEPTH + 4;

  private static final JsonFactory FACTORY = Values.createJsonFactory(MAX_DEPTH);

  /** Reads from an object's first token, and leaves the parser on its last one. */
  interface ObjectReader<T> {
    T readObject(JsonParser parser) throws IOException;
  }

  private RequestJson() {}

  static <T> T readBody(Exchange exchange, ObjectReader<T> reader) {
    ReceivedRequest request = exchange.getRequest();
    return readObject(request.body(), request.bodyLength(), reader);
  }

  static <T> T readObject(byte[] json, int length, ObjectReader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(json, 0, length)) {
      // Jackson replaces malformed UTF-8 without an error.
      ValueValidator.validateUtf8(json, 0, length);
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw ProblemException.createInvalid(null, "the body must be a JSON object");
      }
      T value = reader.readObject(parser);
      if (parser.nextToken() != null) {
        throw ProblemException.createInvalid(null, "the body has more input after its object");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw ProblemException.createInvalid(
          null, "the body is nested deeper than " + MAX_DEPTH + ", or has an overlong number");
    } catch (JsonProcessingException e) {
      throw ProblemException.createInvalid(null, "malformed JSON: " + e.getOriginalMessage());
    } catch (IOException | MalformedDataException e) {
      throw ProblemException.createInvalid(null, "malformed JSON: " + e.getMessage());
    }
  }
}
