package io.oxbow.commit.resubmission;

import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.replication.wire.ResubmissionStep;
import io.oxbow.replication.wire.ResubmittedWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link ResubmissionStep} that is being filled, and what follows its execution. */
final class PendingStep {
  /** A budget that interrupts a step has all of it proposed again, so it is as small as a block. */
  private static final int TARGET_BYTES = 64 << 10;

  private final ResubmissionStep.Builder message = ResubmissionStep.newBuilder();
  private final List<Runnable> callbacks = new ArrayList<>();
  private @Nullable ResubmittedWrite lastWrite;
  private long writeBytes;

  ResubmissionStep.Builder getMessage() {
    return message;
  }

  boolean isEmpty() {
    return lastWrite == null && callbacks.isEmpty();
  }

  boolean isFull() {
    return writeBytes >= TARGET_BYTES;
  }

  /** Omits a write that another node of its replica set has just sent. */
  void addWrite(ResubmittedWrite write) {
    if (!Objects.equals(write, lastWrite)) {
      message.addWrites(write);
      writeBytes += write.getSerializedSize();
      lastWrite = write;
    }
  }

  void addProgress(NodeProgress.Builder progress) {
    message.addNodes(progress);
  }

  void addCallback(Runnable onExecuted) {
    callbacks.add(onExecuted);
  }

  void runCallbacks() {
    callbacks.forEach(Runnable::run);
  }
}
