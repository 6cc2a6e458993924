package io.oxbow.engine.expression;

/**
 * The write that an execution runs, and its catalog. Every int is a reference into {@code frame}.
 */
public interface WriteAccess {
  int NO_CHOICE = -1;

  int appendPrincipal(Frame frame);

  int appendSite(Frame frame);

  int appendFirstSite(Frame frame);

  int appendRole(Frame frame);

  /** Returns a positive hash of the principal, the session and the sequence. */
  long computeId();

  /**
   * Returns whether {@code id} is the {@link #computeId} of a recent write that precedes this one,
   * in its session or in that of its predecessor.
   */
  boolean isEarlierWrite(Frame frame, long id);

  long getAcceptTimeMillis();

  /** Returns the next value that the accepting node observed, or else evaluates {@code value}. */
  int observe(Frame frame, Expression value);

  /** Returns the value that the write's first execution chose, or {@link #NO_CHOICE}. */
  int appendChoice(Frame frame);

  /** Stores {@code value} with the write if this is its first execution, and that succeeds. */
  void recordChoice(Frame frame, int value);

  /** Returns whether every observation so far is of the state on which the write was accepted. */
  boolean isObserved();

  /** Returns whether the write is a supervisor's retry of an exception. */
  boolean isRetry();

  /** Returns whether the write has {@code WriteFeature.TEXTUAL_TIMESTAMP_ORDER}. */
  boolean ordersTimestampsAsText();

  void addException(Frame frame, int site, int reason);

  /** {@code condition} is a site if {@code awaitsSeal}, and otherwise a timestamp. */
  void addScheduledCall(Frame frame, String procedure, int args, int condition, boolean awaitsSeal);

  /** Returns whether this is the accepting node's check of the arguments, which is no verdict. */
  boolean isValidation();

  boolean hasSite(String name);

  boolean hasPartition(String name);
}
