package io.oxbow.engine.record;

import io.oxbow.runtime.MalformedDataException;

/** How one execution of a write ended. */
public enum Outcome {
  /** The dependency check held, and the update ran. */
  APPLIED(0),
  /** The dependency check failed, and a fallback of the merge procedure ran. */
  MERGED(1),
  /** The write has no effect, and a reason. At the commit group this is a rejection. */
  CONFLICT(2),
  /** This node cannot execute the write, which has no effect here. Never a verdict. */
  DEFERRED(3);

  private static final Outcome[] BY_CODE = values();

  private final int code;

  Outcome(int code) {
    this.code = code;
  }

  /** Returns the number, 0 to 3, that stands for this outcome in stored formats. */
  public int getCode() {
    return code;
  }

  public static Outcome fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new MalformedDataException("unknown outcome code " + code);
    }
    return BY_CODE[code];
  }
}
