package io.oxbow.engine.write;

import io.oxbow.engine.record.ValueFields;
import io.oxbow.runtime.ByteReader;

/**
 * Finds the parts of an encoded {@link Write} that vary from one call of a procedure to the next,
 * so that a compressor can store them apart from the rest. Any thread may use it.
 */
public final class WriteFields {
  private static final int ARGUMENTS_NAME_HASH = 0;
  private static final int OBSERVED_NAME_HASH = 1;
  private static final int RESULT_NAME_HASH = 2;

  /** A varint that differs little from that of an earlier write. */
  public enum Counter {
    ACKNOWLEDGED_SEQUENCE,
    SEQUENCE,
    ACCEPT_TIME,
    ACCEPTED_CSN
  }

  /** Receives disjoint ranges of the write's buffer, in ascending order. */
  public interface Visitor extends ValueFields.Visitor {
    void visitCounter(Counter counter, long value, int start, int end);
  }

  private WriteFields() {}

  /** Returns the end of the write's first bytes, which all writes of its session share. */
  public static int getSenderEnd(Write write) {
    return write.getCredentialEnd();
  }

  /** Visits the fields after {@link #getSenderEnd}. */
  public static void visitFields(Write write, Visitor visitor) {
    byte[] buffer = write.getBuffer();
    int senderEnd = getSenderEnd(write);
    ByteReader input =
        new ByteReader(buffer, senderEnd, write.getOffset() + write.getLength() - senderEnd);
    visitCounter(input, Counter.ACKNOWLEDGED_SEQUENCE, visitor);
    ValueFields.visitFields(
        buffer, write.getArgsStart(), write.getArgsEnd(), ARGUMENTS_NAME_HASH, visitor);
    input.skip(write.getArgsEnd() - input.getPosition());
    var _ = input.readVarint();
    input.skip(input.readLength());
    visitCounter(input, Counter.SEQUENCE, visitor);
    visitCounter(input, Counter.ACCEPT_TIME, visitor);
    if (write.getAcceptedCsn() != 0) {
      input.skip(1);
      visitCounter(input, Counter.ACCEPTED_CSN, visitor);
    }
    int observedEnd = write.getObservedEnd();
    ValueFields.visitFields(
        buffer, write.getObservedStart(), observedEnd, OBSERVED_NAME_HASH, visitor);
    input.skip(observedEnd - input.getPosition());
    // The prediction and each extension are one byte and then a value.
    while (input.hasRemaining()) {
      input.skip(1);
      int start = input.skip(input.readLength());
      ValueFields.visitFields(buffer, start, input.getPosition(), RESULT_NAME_HASH, visitor);
    }
  }

  private static void visitCounter(ByteReader input, Counter counter, Visitor visitor) {
    int start = input.getPosition();
    long value = input.readVarint();
    visitor.visitCounter(counter, value, start, input.getPosition());
  }
}
