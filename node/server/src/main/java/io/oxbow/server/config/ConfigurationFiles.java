package io.oxbow.server.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** Reads configuration files with one-line errors, and replaces them atomically. */
public final class ConfigurationFiles {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private ConfigurationFiles() {}

  public static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      throw new ConfigurationException(file + " does not exist", e);
    } catch (AccessDeniedException e) {
      throw new ConfigurationException(file + " is not readable by this user", e);
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Replaces {@code file} with one that every user may read. */
  public static void writePublicFile(Path file, byte[] content) throws IOException {
    replaceFile(file, content, "rw-r--r--");
  }

  /** Replaces {@code file} with one that only its owner could read at any moment. */
  public static void writeSecretFile(Path file, byte[] content) throws IOException {
    replaceFile(file, content, "rw-------");
  }

  public static <T> T readJson(Path file, Class<T> type) {
    try {
      return requireField(MAPPER.readValue(readBytes(file), type), "the top-level object");
    } catch (UnrecognizedPropertyException e) {
      throw new ConfigurationException(file + ": unknown field " + e.getPropertyName(), e);
    } catch (ValueInstantiationException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new ConfigurationException(file + ": " + cause.getMessage(), e);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new ConfigurationException(file + line + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }

  public static void writeJson(Path file, Object value) throws IOException {
    writePublicFile(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
  }

  static <T> T requireField(@Nullable T value, String field) {
    if (value == null) {
      throw new ConfigurationException(field + " is missing");
    }
    return value;
  }

  public static void checkFormatVersion(int actual, int expected) {
    if (actual != expected) {
      throw new ConfigurationException("format_version is " + actual + ", expected " + expected);
    }
  }

  private static void replaceFile(Path file, byte[] content, String permissions)
      throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
