package io.oxbow.server.process;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Writes each log record as one line of JSON, so that no text can forge a line. Thread-safe. */
public final class JsonLog extends Handler {
  private static final JsonFactory JSON = new JsonFactory();

  private final String nodeName;
  private final PrintStream output;

  public JsonLog(String nodeName, PrintStream output) {
    this.nodeName = nodeName;
    this.output = output;
  }

  /** Makes this the only destination of SLF4J and java.util.logging. */
  public void install(boolean isDebugEnabled) {
    LogManager.getLogManager().reset();
    Logger root = Logger.getLogger("");
    root.addHandler(this);
    root.setLevel(isDebugEnabled ? Level.FINE : Level.INFO);
  }

  @Override
  public void publish(LogRecord record) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(line)) {
      json.writeStartObject();
      json.writeStringField("time", record.getInstant().toString());
      json.writeStringField("level", formatLevel(record.getLevel()));
      json.writeStringField("node", nodeName);
      json.writeStringField("message", record.getMessage());
      json.writeStringField("logger", record.getLoggerName());
      json.writeStringField("thread", Thread.currentThread().getName());
      if (record.getThrown() != null) {
        StringWriter stackTrace = new StringWriter();
        record.getThrown().printStackTrace(new PrintWriter(stackTrace));
        json.writeStringField("stack_trace", stackTrace.toString());
      }
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.writeBytes(line.toByteArray());
    output.flush();
  }

  @Override
  public void flush() {
    output.flush();
  }

  @Override
  public void close() {
    output.flush();
  }

  private static String formatLevel(Level level) {
    if (level.intValue() >= Level.SEVERE.intValue()) {
      return "error";
    }
    if (level.intValue() >= Level.WARNING.intValue()) {
      return "warning";
    }
    return level.intValue() >= Level.INFO.intValue() ? "info" : "debug";
  }
}
