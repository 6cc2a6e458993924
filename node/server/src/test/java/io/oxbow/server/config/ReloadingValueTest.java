package io.oxbow.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingValueTest {
  private boolean hasWrongMode;

  @Test
  void loadsRefusedFileOnceItsModeIsCorrected(@TempDir Path directory) throws IOException {
    Path file = Files.write(directory.resolve("identity.pem"), new byte[1]);
    ReloadingValue<byte[]> value = new ReloadingValue<>(List.of(file), () -> loadFile(file));
    Files.write(file, new byte[2]);
    hasWrongMode = true;
    value.reloadIfChanged();
    assertThat(value.get()).hasSize(1);

    hasWrongMode = false;
    value.reloadIfChanged();
    assertThat(value.get()).hasSize(2);
  }

  private byte[] loadFile(Path file) {
    if (hasWrongMode) {
      throw new ConfigurationException(file + " is readable by other users");
    }
    return ConfigurationFiles.readBytes(file);
  }
}
