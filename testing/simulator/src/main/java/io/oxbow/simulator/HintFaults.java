package io.oxbow.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.testkit.MessageInterceptor;
import io.oxbow.testkit.Simulation;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Loses, delays, duplicates and damages a share of the hints and supplied values between members.
 * It goes on after the other faults have ended, since progress must not depend on a hint either. In
 * some runs, hints also have wrong results under right checksums, as from a faulty preparer.
 */
final class HintFaults implements MessageInterceptor {
  private final RunContext run;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final double faultProbability;

  private HintFaults(RunContext run) {
    this.run = run;
    simulation = run.cluster().getSimulation();
    random = run.getRandom();
    faultProbability = random.nextInt(4) / 4.0;
  }

  static boolean hasWrongResults(long seed) {
    return seed % 3 == 1;
  }

  static void startFaults(RunContext run) {
    run.cluster()
        .getSimulation()
        .getNetwork()
        .interceptMessages(Channel.HINTS, new HintFaults(run));
  }

  @Override
  public void interceptMessage(byte[] original, Consumer<byte[]> send) {
    byte[] message = hasWrongResults(simulation.getSeed()) ? falsifyResults(original) : original;
    if (!isHint(message) || random.nextDouble() >= faultProbability) {
      send.accept(message);
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> run.recorder().incrementCount("lost_hints");
      case 1 -> {
        run.recorder().incrementCount("delayed_hints");
        sendLater(message, send);
      }
      case 2 -> {
        run.recorder().incrementCount("duplicated_hints");
        send.accept(message);
        sendLater(message, send);
      }
      default -> {
        run.recorder().incrementCount("damaged_hints");
        byte[] damaged = message.clone();
        damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        send.accept(damaged);
      }
    }
  }

  private void sendLater(byte[] message, Consumer<byte[]> send) {
    simulation.schedule(1L << random.nextInt(13), () -> send.accept(message));
  }

  /** Changes one hint in four, in the same way for each of its receivers. */
  private static byte[] falsifyResults(byte[] message) {
    Hint hint = parseEnvelope(message).getHint();
    RandomGenerator hintRandom = new SplittableRandom(hint.getBodyChecksum());
    byte[] body = HintFormat.decompressBody(hint, HintFormat.MAX_BODY_BYTES);
    if (body == null || hintRandom.nextInt(4) != 0) {
      return message;
    }
    body[hintRandom.nextInt(body.length / 2, body.length)] ^= 1;
    ByteWriter output = new ByteWriter(body.length);
    output.writeRaw(body);
    Hint changed = HintFormat.compressBody(hint.getBlockDigest(), output).build();
    return Envelope.newBuilder()
        .setHint(
            hint.toBuilder()
                .setPayload(changed.getPayload())
                .setBodyChecksum(changed.getBodyChecksum()))
        .build()
        .toByteArray();
  }

  private static boolean isHint(byte[] message) {
    Envelope envelope = parseEnvelope(message);
    return envelope.hasHint()
        || envelope.hasHintConfirmation()
        || envelope.hasUnconfirmedValues()
        || envelope.hasConfirmedValues();
  }

  private static Envelope parseEnvelope(byte[] message) {
    try {
      return Envelope.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a member sent a malformed envelope on a hint link", e);
    }
  }
}
