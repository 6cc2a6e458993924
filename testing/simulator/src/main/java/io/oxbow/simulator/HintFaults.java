package io.oxbow.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.testkit.MessageInterceptor;
import io.oxbow.testkit.Simulation;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Loses, delays, duplicates and damages a share of the hints and supplied values between members.
 * It goes on after the other faults have ended, since progress must not depend on a hint either.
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

  static void startFaults(RunContext run) {
    run.cluster()
        .getSimulation()
        .getNetwork()
        .interceptMessages(Channel.HINTS, new HintFaults(run));
  }

  @Override
  public void interceptMessage(byte[] message, Consumer<byte[]> send) {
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

  private static boolean isHint(byte[] message) {
    try {
      Envelope envelope = Envelope.parseFrom(message);
      return envelope.hasHint()
          || envelope.hasHintConfirmation()
          || envelope.hasUnconfirmedValues()
          || envelope.hasConfirmedValues();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a member sent a malformed envelope on a hint link", e);
    }
  }
}
