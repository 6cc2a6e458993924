package io.oxbow.commit.admission;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.builtin.FinalizeUpgrade;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteWriter;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The first write of a new commit group. No node of an earlier release belongs to its fleet, so it
 * raises the {@link FeatureVersion}. It goes through the log, from which a member with an empty
 * disk gets its state.
 */
final class FoundingWrite {
  private static final Caller CALLER =
      new Caller("node:founder", "founder", Role.ADMIN, Catalog.HEADQUARTERS);

  private FoundingWrite() {}

  /** Returns the payload of a direct section. */
  static byte[] createPayload(long timeMillis, RandomGenerator random) {
    WriteRequest request =
        WriteRequest.createCall(
            "founding",
            1,
            FeatureVersion.FINALIZE_PROCEDURE,
            Map.of("feature_version", FeatureVersion.CURRENT));
    ByteWriter payload = new ByteWriter(256);
    try {
      Write write =
          new WriteValidator()
              .validate(Catalog.EMPTY, request, CALLER, Catalog.HEADQUARTERS, timeMillis);
      payload.writeBytes(FinalizeUpgrade.addSecret(write, random).getEncoded());
    } catch (WriteRefusedException e) {
      throw new IllegalStateException("the founding write is invalid", e);
    }
    return payload.toByteArray();
  }
}
