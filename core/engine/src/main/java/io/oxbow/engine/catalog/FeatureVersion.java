package io.oxbow.engine.catalog;

import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.Release;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest formats that every node of a fleet can read. While a {@link Catalog} has less than
 * {@link #CURRENT}, a node may run the previous release, so no node may produce a command, a write,
 * a program or a record that it would misread. {@code finalize_upgrade} raises the version.
 *
 * <p>A feature tests for the constant of the release that added it, never for {@link #CURRENT}.
 * Members of two releases must give a command the same effects.
 */
public final class FeatureVersion {
  /** The catalogs of that release and of earlier ones have no record of the version. */
  public static final int RELEASE_0_6 = 1;

  public static final int RELEASE_0_7 = 2;
  public static final int RELEASE_0_8 = 3;

  /** The highest version that this build supports. */
  public static final int CURRENT = RELEASE_0_8;

  public static final String FINALIZE_PROCEDURE = "finalize_upgrade";

  /** The reason code of a write that needs a higher version than the fleet has. */
  public static final String NOT_FINALIZED = "upgrade_not_finalized";

  /** The name of its record in the catalog. */
  public static final String KEY = "feature_version";

  private FeatureVersion() {}

  /** Returns the catalog of a new fleet, which has no other record. */
  public static Catalog createFinalizedCatalog() {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    builder.applyRecord(Catalog.createKey(KEY), 1, encode(CURRENT));
    return builder.build();
  }

  /**
   * Throws {@link InvalidFieldException} for {@code field} unless {@code catalog} has the {@code
   * version} that {@code feature} needs.
   */
  public static void requireVersion(Catalog catalog, int version, String field, String feature) {
    if (!catalog.hasFeatureVersion(version)) {
      throw new InvalidFieldException(
          field, "uses " + feature + ", which " + describeRequirement(version));
    }
  }

  /** Returns the rejection of a write that uses {@code feature} before {@code version}. */
  public static Execution createConflict(int version, String feature) {
    return Execution.createConflict(
        NOT_FINALIZED, feature + " " + describeRequirement(version), Map.of());
  }

  /** Returns the lowest version with which every node can link a program of {@code format}. */
  public static int getVersionOfProgram(int format) {
    return RELEASE_0_6 + Math.max(0, format - Procedure.PREVIOUS_FORMAT_VERSION);
  }

  private static String describeRequirement(int version) {
    return "needs feature version " + version + ": run 'oxbow admin upgrade finalize' first";
  }

  static int decode(byte @Nullable [] value) {
    return value == null
        ? RELEASE_0_6
        : (int) ValueNode.decode(KEY, value).getField("version").getLong(1, Integer.MAX_VALUE);
  }

  /** Stops a program that would misread the data of a fleet with {@code version}. */
  static int checkSupported(int version) {
    if (version > CURRENT) {
      throw new IllegalStateException(
          "the fleet has feature version %d, but release %s supports at most %d; install the newer release"
              .formatted(version, Release.VERSION, CURRENT));
    }
    return version;
  }

  public static byte[] encode(int version) {
    return Values.fromJava(Map.of("version", version));
  }
}
