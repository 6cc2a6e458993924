package io.oxbow.bench.report;

import java.util.Locale;

/** The figures whose JSON names are the same in every benchmark. Scripts depend on these names. */
public enum Figure {
  HEAL_SECONDS,
  VERDICTS_PER_SECOND,
  ACK_P50_MS,
  ACK_P99_MS,
  READ_P99_MS,
  LIVE_VERDICT_P99_MS,
  WIRE_BYTES_PER_WRITE,
  DOWNLOAD_BYTES_PER_WRITE,
  CHANGED_OUTCOME_RATIO,
  COLD_KEYS_PER_WRITE,
  CPU_SECONDS,
  EXECUTIONS,
  MAX_RSS_BYTES;

  public String getJsonName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
