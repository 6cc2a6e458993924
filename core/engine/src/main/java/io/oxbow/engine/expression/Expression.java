package io.oxbow.engine.expression;

/** A linked expression tree. Immutable, so threads share it and each brings its own frame. */
public abstract class Expression {
  private static final int COMPUTED = -1;

  private final int slot;

  Expression() {
    this(COMPUTED);
  }

  private Expression(int slot) {
    this.slot = slot;
  }

  /** Returns a reference to the value. Variables and constants need no virtual call. */
  public final int evaluate(Frame frame) {
    return slot == COMPUTED ? compute(frame) : frame.getSlot(slot);
  }

  public final boolean evaluateBoolean(Frame frame) {
    return frame.getBoolean(evaluate(frame));
  }

  abstract int compute(Frame frame);

  static int toReference(boolean condition) {
    return condition ? Frame.TRUE : Frame.FALSE;
  }

  /** A variable or a constant. */
  static final class Slot extends Expression {
    Slot(int slot) {
      super(slot);
    }

    @Override
    int compute(Frame frame) {
      return evaluate(frame);
    }
  }
}
