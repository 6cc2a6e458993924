package io.oxbow.systemtests;

import static io.oxbow.systemtests.DocumentationLinksTest.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class ServiceUnitTest {
  /** The value {@code strict} leaves only the state directory writable. */
  @Test
  void nodesMayWriteArchivesAndBackupsOutsideTheStateDirectory() throws IOException {
    Properties unit = new Properties();
    try (Reader reader = Files.newBufferedReader(CHECKOUT.resolve("deploy/oxbow.service"))) {
      unit.load(reader);
    }

    assertThat(unit).containsEntry("ProtectSystem", "full").doesNotContainKey("ReadOnlyPaths");
  }
}
