package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;

/** Writes one JSON value. */
interface JsonBody {
  void writeTo(JsonGenerator json) throws IOException;
}
