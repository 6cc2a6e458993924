package io.oxbow.runtime;

/** Identifies this build to operators. Protocols and formats have versions of their own. */
public final class Release {
  /** The version of the Maven project. */
  public static final String VERSION = "0.8.0";

  private Release() {}
}
