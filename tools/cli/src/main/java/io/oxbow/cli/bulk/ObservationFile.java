package io.oxbow.cli.bulk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.type.TypeReference;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The observations of the first acknowledgement of each undecided write of one session. A rerun
 * sends them, so that a copy at another node acts on the same state. One thread uses it at a time.
 */
final class ObservationFile {
  private final Path path;
  private final Consumer<String> warnings;
  private final Map<Long, String> observationsBySequence = new HashMap<>();
  private boolean isChanged;

  ObservationFile(Path path, Consumer<String> warnings) throws IOException {
    this.path = path;
    this.warnings = warnings;
    if (Files.exists(path)) {
      observationsBySequence.putAll(
          ApiJson.MAPPER.readValue(path.toFile(), new TypeReference<Map<Long, String>>() {}));
    }
  }

  @Nullable String findObservations(long sequence) {
    String observations = observationsBySequence.getOrDefault(sequence, "");
    return observations.isEmpty() ? null : observations;
  }

  boolean hasAcknowledgement(long sequence) {
    return observationsBySequence.containsKey(sequence);
  }

  /** Records an acknowledgement, and keeps any earlier observations of that write. */
  void addObservations(long sequence, @Nullable String observations) {
    if (findObservations(sequence) == null) {
      String text = Objects.requireNonNullElse(observations, "");
      isChanged |= !text.equals(observationsBySequence.put(sequence, text));
    }
  }

  void removeThrough(long decidedSequence) {
    isChanged |= observationsBySequence.keySet().removeIf(sequence -> sequence <= decidedSequence);
  }

  /** A failure does not stop the import, since only a rerun needs the file. */
  void saveChanges() {
    if (!isChanged) {
      return;
    }
    isChanged = false;
    try {
      if (observationsBySequence.isEmpty()) {
        Files.deleteIfExists(path);
        return;
      }
      Path temporary =
          Files.createTempFile(
              Files.createDirectories(Objects.requireNonNull(path.getParent())), "new-", ".tmp");
      Files.write(temporary, ApiJson.MAPPER.writeValueAsBytes(observationsBySequence), WRITE, SYNC);
      Files.move(temporary, path, ATOMIC_MOVE);
    } catch (IOException e) {
      warnings.accept(
          "cannot write "
              + path
              + ", so do not interrupt this import; set XDG_STATE_HOME to a writable directory");
    }
  }
}
