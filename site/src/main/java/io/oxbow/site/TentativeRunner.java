package io.oxbow.site;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecordReader;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replication.Dependencies;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes tentative writes, and predicts the effect of {@code requires}. Owned by the main loop.
 *
 * <p>A rejection is modelled as a virtual record: a conflicting write writes it, the committed
 * verdicts back it, and a dependent write reads it. Replay then tracks it like any other key.
 */
final class TentativeRunner implements WriteRunner {
  private static final RecordKey REJECTION_PREFIX = RecordKey.of("_rejected", "");
  private static final byte[] REJECTED = {1};

  private final WriteExecutor executor = WriteExecutor.createForSite();
  private final SessionTable sessions;
  private Catalog catalog;

  TentativeRunner(SessionTable sessions, Catalog catalog) {
    this.sessions = sessions;
    this.catalog = catalog;
  }

  /** Switches to a later catalog. Procedure versions are immutable, so it serves both views. */
  void setCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public Execution run(Write write, RecordReader reader) {
    Execution execution = execute(write, reader);
    if (execution.getOutcome() == Outcome.DEFERRED) {
      sessions.getSession(write.getSessionKey()).markDeferred(write.getSequence());
    } else if (execution.getOutcome() == Outcome.CONFLICT) {
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      effects.put(createRejectionKey(write.getSessionKey(), write.getSequence()), REJECTED);
      return Execution.createSuccess(Outcome.CONFLICT, execution.getReason(), effects);
    }
    return execution;
  }

  static boolean isVirtualKey(RecordKey key) {
    return key.isInternal() && key.startsWith(REJECTION_PREFIX);
  }

  static byte @Nullable [] readVirtualKey(RecordKey key, CommittedPrefix prefix) {
    ByteReader input = new ByteReader(key.getKeyBytes());
    SessionKey session = SessionKey.wrap(input.readBytes());
    long sequence = input.readVarint();
    return prefix.isRejected(session, sequence) ? REJECTED : null;
  }

  static Rebase.Change createRejectionChange(SessionKey session, long sequence) {
    return new Rebase.Change(createRejectionKey(session, sequence), REJECTED);
  }

  private Execution execute(Write write, RecordReader reader) {
    // Its client was told that it has no local effect, and every node of the site agrees.
    if (write.getPredictedOutcome() == Outcome.DEFERRED) {
      return Execution.DEFERRED;
    }
    for (long required : write.getRequires()) {
      if (reader.read(createRejectionKey(write.getSessionKey(), required)) != null) {
        return Dependencies.createRejection(required);
      }
    }
    return executor.execute(catalog, write, reader);
  }

  private static RecordKey createRejectionKey(SessionKey session, long sequence) {
    ByteWriter output = new ByteWriter(64);
    output.writeRaw(REJECTION_PREFIX.getEncoded());
    output.writeBytes(session.getEncoded());
    output.writeVarint(sequence);
    return RecordKey.wrap(output.toByteArray());
  }
}
