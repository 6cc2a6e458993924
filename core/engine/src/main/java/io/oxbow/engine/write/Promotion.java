package io.oxbow.engine.write;

/**
 * How a tentative view treats a copy of a write, if that copy was deferred until its verdict.
 * Another node may have run another copy, and the view must then include the write.
 */
public enum Promotion {
  /** The copy runs, or does not, as it was logged. */
  NONE,
  /** The copy runs at its own position, which precedes its successors. */
  IN_POSITION,
  /** The copy precedes its predecessor, so a later {@linkplain Write#isFallback fallback} runs. */
  AS_FALLBACK
}
