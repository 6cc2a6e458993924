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
 * releases of the fleet's nodes.
 */
public final class FinalizeUpgrade extends CatalogProcedures.CatalogProcedure {
  FinalizeUpgrade() {
    super(
        FeatureVersion.FINALIZE_PROCEDURE,
        """
          {"feature_version": {"type": "int", "min": 1, "max": %d},
           "rotate_acceptance_key": {"type": "bool", "optional": true}}
          """
            .formatted(FeatureVersion.CURRENT));
  }

  /** Gives a call of this procedure that a commit node has validated its secret. */
  public static Write addSecret(Write write, RandomGenerator random) {
    if (!(BuiltInProcedure.find(write) instanceof FinalizeUpgrade)) {
      return write;
    }
    // No site gets a write of headquarters, so the fleet's feature version does not limit its
    // format.
    byte[] encoded = write.getEncoded().clone();
    encoded[0] = (byte) Write.FORMAT_VERSION;
    return Write.wrap(encoded)
        .withExtension(WriteExtension.SECRET, AcceptanceKey.generateSecret(random));
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    ValueNode arguments = decodeArguments(write);
    int version = (int) arguments.getField("feature_version").getLong(1, FeatureVersion.CURRENT);
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    if (version > catalog.getFeatureVersion()) {
      effects.put(Catalog.createKey(FeatureVersion.KEY), FeatureVersion.encode(version));
    }
    byte[] secret = write.findExtension(WriteExtension.SECRET);
    if (version == FeatureVersion.CURRENT
        && secret != null
        && secret.length > 0
        && (catalog.getAcceptanceKey() == null
            || arguments.getField("rotate_acceptance_key").withDefault(false).getBoolean())) {
      effects.put(Catalog.createKey(AcceptanceKey.RECORD_NAME), AcceptanceKey.encodeRecord(secret));
    }
    return Execution.createSuccess(Outcome.APPLIED, null, effects);
  }
}
