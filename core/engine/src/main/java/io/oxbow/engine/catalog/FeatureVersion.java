package io.oxbow.engine.catalog;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest formats that every node of a fleet can read. While a {@link Catalog} has {@link
 * #PREVIOUS}, a site may run the previous release, so no node may produce a write, a program or a
 * record that this site would misread. {@code finalize_upgrade} raises the version.
 */
public final class FeatureVersion {
  /** That of release 0.6.0, whose catalogs have no record of it. */
  public static final int PREVIOUS = 1;

  public static final int CURRENT = 2;
  public static final String FINALIZE_PROCEDURE = "finalize_upgrade";

  /** The reason code of a write that needs {@link #CURRENT}. */
  public static final String NOT_FINALIZED = "upgrade_not_finalized";

  /** The name of its record in the catalog. */
  public static final String KEY = "feature_version";

  private static final String REQUIREMENT =
      "needs feature version " + CURRENT + ": run 'oxbow admin upgrade finalize' first";

  private FeatureVersion() {}

  /** Returns the catalog of a new fleet, which has no other record. */
  public static Catalog createFinalizedCatalog() {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    builder.applyRecord(Catalog.createKey(KEY), 1, encode(CURRENT));
    return builder.build();
  }

  /** Throws {@link InvalidFieldException} for {@code field} unless {@code feature} is allowed. */
  public static void requireFinalized(Catalog catalog, String field, String feature) {
    if (!catalog.isUpgradeFinalized()) {
      throw new InvalidFieldException(field, "uses " + feature + ", which " + REQUIREMENT);
    }
  }

  /** Returns the rejection of a write that uses {@code feature} before it is allowed. */
  public static Execution createConflict(String feature) {
    return Execution.createConflict(NOT_FINALIZED, feature + " " + REQUIREMENT, Map.of());
  }

  static int decode(byte @Nullable [] value) {
    return value == null
        ? PREVIOUS
        : (int) ValueNode.decode(KEY, value).getField("version").getLong(1, Integer.MAX_VALUE);
  }

  public static byte[] encode(int version) {
    return Values.fromJava(Map.of("version", version));
  }
}
