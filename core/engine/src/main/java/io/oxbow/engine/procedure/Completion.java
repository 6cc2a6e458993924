package io.oxbow.engine.procedure;

/** How a statement ends. Anything but {@link #CONTINUE} ends the procedure. */
public enum Completion {
  CONTINUE,
  APPLIED,
  MERGED,
  REJECTED
}
