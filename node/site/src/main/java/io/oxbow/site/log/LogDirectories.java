package io.oxbow.site.log;

/** The directories of a site node's logs, within its data directory. */
public final class LogDirectories {
  public static final String TAIL_DIRECTORY = "tentative-log";
  public static final String COMMIT_LOG_DIRECTORY = "commit-log";

  private LogDirectories() {}
}
