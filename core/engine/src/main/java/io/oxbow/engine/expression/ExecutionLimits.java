package io.oxbow.engine.expression;

/**
 * The limits on one execution. They decide verdicts, so they are constants and not settings: every
 * node must apply the same ones.
 */
public final class ExecutionLimits {
  /** A step is about one operator in a loop, one element visited, or 16 bytes compared. */
  public static final int MAX_STEPS = 4_000_000;

  /** Covers the constants, the arguments, the records read and every computed value. */
  public static final int MAX_ALLOCATED_BYTES = 16 << 20;

  public static final int MAX_WRITTEN_BYTES = 4 << 20;

  /** The number of distinct records that are written; before program format 5, also read. */
  public static final int MAX_RECORDS = 1024;

  /** The number of distinct records that are read or written, from program format 5 on. */
  public static final int MAX_USED_RECORDS = 2048;

  /** The number of calls of {@code scan} and {@code lookup}. */
  public static final int MAX_RANGE_READS = 64;

  /** The {@code limit} of one of them. */
  public static final int MAX_RANGE_RECORDS = 1000;

  public static final int MAX_RECORD_BYTES = 512 << 10;

  /** Applies to records and results, so that they still fit when wrapped in other values. */
  public static final int MAX_RECORD_DEPTH = 32;

  /** Applies to a result and to a reason. */
  public static final int MAX_RESULT_BYTES = 64 << 10;

  /** An exception at one replica set states only the first causes of its write. */
  public static final int MAX_CAUSES = 100;

  public static final int MAX_CAUSE_BYTES = 2 << 10;

  /** Applies to the record rules of one write together, with allocated bytes counted as steps. */
  public static final int MAX_RULE_STEPS = 8 * MAX_STEPS;

  /** The records that the rules of one write read, and the last value of those that they write. */
  public static final int MAX_RULE_BYTES = 32 << 20;

  /** Applies to the index expressions of one write together. */
  public static final int MAX_INDEX_STEPS = 8 * MAX_STEPS;

  /** The rows that one write reads only to maintain its index entries. */
  public static final int MAX_INDEX_READ_BYTES = 32 << 20;

  public static final int MAX_SCHEDULED_CALLS = 16;

  /** Replaces that limit while the record rules of a write run, which may be once per record. */
  public static final int MAX_RULE_SCHEDULED_CALLS = MAX_RECORDS;

  public static final int MAX_SCHEDULED_ARGUMENT_BYTES = 16 << 10;

  private ExecutionLimits() {}
}
