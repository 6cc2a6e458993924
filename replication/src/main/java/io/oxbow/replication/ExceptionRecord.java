package io.oxbow.replication;

import io.oxbow.engine.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * A write whose verdict differs from the prediction that its scanner was told.
 *
 * @param verdict its CSN is also the exception's id
 */
public record ExceptionRecord(Write write, Verdict verdict) {
  private static final int FORMAT_VERSION = 1;

  public byte[] encode() {
    ByteWriter output = new ByteWriter(write.getLength() + 128);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(write.getLength());
    output.writeRaw(write.getBuffer(), write.getOffset(), write.getLength());
    verdict.writeTo(output, 0);
    return output.toByteArray();
  }

  public static ExceptionRecord decode(byte[] value) {
    ByteReader input = new ByteReader(value);
    input.expectVersion(FORMAT_VERSION, "exception record");
    int length = input.readLength();
    Write write = Write.wrap(value, input.skip(length), length);
    return new ExceptionRecord(write, Verdict.readFrom(input, write.getSequence(), 0));
  }
}
