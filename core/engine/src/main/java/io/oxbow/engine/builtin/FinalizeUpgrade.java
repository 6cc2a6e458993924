package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Raises the feature version, and stores the {@link AcceptanceKey}. Its caller has checked the
 * releases of the fleet's nodes. Its verdict does not depend on {@link FeatureVersion#CURRENT}: a
 * member that is too old for the version stops, instead of rejecting what the others commit.
 */
public final class FinalizeUpgrade extends CatalogProcedures.CatalogProcedure {
  FinalizeUpgrade() {
    super(
        FeatureVersion.FINALIZE_PROCEDURE,
        """
          {"feature_version": {"type": "int", "min": 1},
           "rotate_acceptance_key": {"type": "bool", "optional": true}}
          """);
  }

  /** Gives a validated call of this procedure, or a revocation of a node, its secret. */
  public static Write addSecret(Write write, RandomGenerator random) {
    if (write.getProcedureVersion() != 0
        || !(BuiltInProcedure.find(write) instanceof FinalizeUpgrade
            || (BuiltInProcedure.find(write) instanceof CatalogProcedures.Revoke revoke
                && revoke.replacesAcceptanceKey(write)))) {
      return write;
    }
    // No site gets a write of headquarters, and every member reads this format.
    byte[] encoded = write.getEncoded().clone();
    encoded[0] = (byte) Math.max(encoded[0], Write.MEMBER_FORMAT_VERSION);
    return Write.wrap(encoded)
        .withExtension(WriteExtension.SECRET, AcceptanceKey.generateSecret(random));
  }

  @Override
  public void checkRequest(Write write) {
    var _ = decodeArguments(write).getField("feature_version").getLong(1, FeatureVersion.CURRENT);
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    ValueNode arguments = decodeArguments(write);
    byte[] secret = write.findExtension(WriteExtension.SECRET);
    // Only a write with a secret has certainly passed checkRequest at some member.
    int maxVersion = secret == null ? FeatureVersion.RELEASE_0_8 : Integer.MAX_VALUE;
    int version = (int) arguments.getField("feature_version").getLong(1, maxVersion);
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    if (version > catalog.getFeatureVersion()) {
      effects.put(Catalog.createKey(FeatureVersion.KEY), FeatureVersion.encode(version));
    }
    if (version >= FeatureVersion.RELEASE_0_7
        && secret != null
        && secret.length > 0
        && (catalog.getAcceptanceKey() == null
            || arguments.getField("rotate_acceptance_key").withDefault(false).getBoolean())) {
      effects.put(Catalog.createKey(AcceptanceKey.RECORD_NAME), AcceptanceKey.encodeRecord(secret));
    }
    return Execution.createSuccess(Outcome.APPLIED, null, effects);
  }
}
