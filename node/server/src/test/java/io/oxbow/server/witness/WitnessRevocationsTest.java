package io.oxbow.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Revocation;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WitnessRevocationsTest {
  private static final long RESTORED_CSN = (1L << 45) + 1;

  @Test
  void replacedGroupDoesNotUndoRevocationOfItsSuccessor(@TempDir Path directory) {
    ByteWriter list = new ByteWriter(64);
    list.writeString("principal/node:hq-1");
    list.writeBytes(new Revocation(0, Revocation.NO_TIME).encode(1));
    try (LocalDisk disk = LocalDisk.open(directory)) {
      new WitnessRevocations(disk).storeRevocations(list.toByteArray(), RESTORED_CSN);
      WitnessRevocations restarted = new WitnessRevocations(disk);

      restarted.storeRevocations(new byte[0], 500);
      assertThat(restarted.getCatalog().isPrincipalRevoked("node:hq-1")).isTrue();

      restarted.storeRevocations(new byte[0], RESTORED_CSN + 1);
      assertThat(restarted.getCatalog().isPrincipalRevoked("node:hq-1")).isFalse();
    }
  }
}
