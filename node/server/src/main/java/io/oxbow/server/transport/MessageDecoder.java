package io.oxbow.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;

/**
 * Turns a byte stream into {@code byte[]} messages with one copy, and holds no socket buffer
 * between reads. Owned by the socket's thread; any thread may read the progress.
 */
final class MessageDecoder extends ChannelInboundHandlerAdapter {
  /** A longer message's array grows as its bytes arrive, so a length alone allocates little. */
  private static final int MAX_INITIAL_CAPACITY = 1 << 20;

  private static final byte[] EMPTY = new byte[0];

  private int maxMessageBytes = Hello.MAX_BYTES;
  private int lengthByteCount;
  private int messageLength;
  private byte[] message = EMPTY;
  private int receivedByteCount;
  private volatile int partialMessageBytes;

  void allowFullSizeMessages() {
    maxMessageBytes = Link.MAX_MESSAGE_BYTES;
  }

  int getPartialMessageBytes() {
    return partialMessageBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf input = (ByteBuf) data;
    try {
      while (context.channel().isActive() && readLength(input) && readContent(input)) {
        byte[] complete = message;
        message = EMPTY;
        lengthByteCount = 0;
        messageLength = 0;
        receivedByteCount = 0;
        context.fireChannelRead(complete);
      }
      partialMessageBytes = lengthByteCount + receivedByteCount;
    } finally {
      input.release();
    }
  }

  private boolean readLength(ByteBuf input) {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!input.isReadable()) {
        return false;
      }
      messageLength = (messageLength << Byte.SIZE) | input.readUnsignedByte();
    }
    if (messageLength < 0 || messageLength > maxMessageBytes) {
      throw new MalformedDataException(
          "message length %s exceeds %d; does only one end use TLS?"
              .formatted(Integer.toUnsignedString(messageLength), maxMessageBytes));
    }
    return true;
  }

  private boolean readContent(ByteBuf input) {
    int count = Math.min(input.readableBytes(), messageLength - receivedByteCount);
    int requiredCapacity = receivedByteCount + count;
    if (requiredCapacity > message.length) {
      int capacity = Math.max(MAX_INITIAL_CAPACITY, 2 * requiredCapacity);
      message = Arrays.copyOf(message, Math.min(messageLength, capacity));
    }
    input.readBytes(message, receivedByteCount, count);
    receivedByteCount = requiredCapacity;
    return receivedByteCount == messageLength;
  }
}
