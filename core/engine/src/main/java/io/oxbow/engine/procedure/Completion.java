package io.oxbow.engine.procedure;

import java.util.List;

/** How a statement ends. Anything but {@link #CONTINUE} ends the procedure. */
public enum Completion {
  CONTINUE,
  APPLIED,
  MERGED,
  REJECTED;

  private static final List<Completion> BY_CODE = List.of(values());

  static Completion fromCode(int code) {
    return BY_CODE.get(code);
  }

  /** Returns what stands for this in generated code. Nothing stores it. */
  @SuppressWarnings("EnumOrdinal")
  int getCode() {
    return ordinal();
  }
}
