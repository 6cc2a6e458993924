package io.oxbow.server.witness;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A witness's copy of the catalog's revocations. Without it, a revoked commit node could read the
 * log or fence the group. Owned by a loop of its own, since it syncs; any thread may read it.
 */
final class WitnessRevocations implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessRevocations.class);
  private static final String FILE = "revocations";
  private static final String CSN_FILE = "revocations-csn";
  private static final int FORMAT_VERSION = 1;
  private static final String KEY_PREFIX = "revocation/";

  private final Disk disk;
  private byte[] stored = new byte[0];
  private long storedCsn;
  private volatile Catalog catalog = Catalog.EMPTY;

  WitnessRevocations(Disk disk) {
    this.disk = disk;
    try {
      byte[] content = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (content != null) {
        catalog = decodeRevocations(content);
        stored = content;
      }
      byte[] csn = disk.readSmallFile(CSN_FILE, FORMAT_VERSION);
      storedCsn = csn == null ? 0 : new ByteReader(csn).readVarint();
    } catch (DamagedDataException e) {
      LOG.warn("no revocation applies until the leader sends them again: {}", e.getMessage());
    }
  }

  void listen(Environment environment) {
    MessageLink.listen(
        environment,
        environment.createLoop("witness-revocations"),
        MessageLink.Timeouts.DEFAULT,
        Channel.REVOCATIONS,
        _ -> this);
  }

  static Envelope encodeRevocations(StateView view) {
    ByteWriter output = new ByteWriter(1024);
    for (Effect record :
        view.scan(RecordKey.of(Catalog.SYSTEM_PARTITION, KEY_PREFIX), null, Integer.MAX_VALUE)) {
      output.writeString(record.key().getKey().substring(KEY_PREFIX.length()));
      output.writeBytes(record.getLiveValue());
    }
    return Envelope.newBuilder()
        .setRevocations(ByteString.copyFrom(output.toByteArray()))
        .setRevocationsCsn(view.getPosition().getCsn())
        .build();
  }

  /** Returns a catalog that has only revocations. */
  Catalog getCatalog() {
    return catalog;
  }

  @Override
  public void onOpen(MessageLink link) {}

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (!message.hasRevocations()) {
      throw new MalformedDataException("expected revocations, but got " + message.getBodyCase());
    }
    storeRevocations(message.getRevocations().toByteArray(), message.getRevocationsCsn());
  }

  /**
   * Ignores the list of a deposed leader or a replaced group, whose {@code csn} is lower. A leader
   * of release 0.7.0 states none.
   */
  void storeRevocations(byte[] content, long csn) {
    if (csn != 0 && csn < storedCsn) {
      return;
    }
    if (csn > storedCsn) {
      ByteWriter output = new ByteWriter(Long.BYTES);
      output.writeVarint(csn);
      disk.replaceSmallFile(CSN_FILE, FORMAT_VERSION, output.toByteArray());
      storedCsn = csn;
    }
    if (!Arrays.equals(content, stored)) {
      catalog = decodeRevocations(content);
      disk.replaceSmallFile(FILE, FORMAT_VERSION, content);
      stored = content;
    }
  }

  @Override
  public void onClose(MessageLink link) {}

  private static Catalog decodeRevocations(byte[] content) {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    try {
      for (ByteReader input = new ByteReader(content); input.hasRemaining(); ) {
        RecordKey key = RecordKey.of(Catalog.SYSTEM_PARTITION, KEY_PREFIX + input.readString());
        builder.applyRecord(key, 1, input.readBytes());
      }
    } catch (InvalidFieldException e) {
      throw new MalformedDataException("a revocation is invalid: " + e.getMessage());
    }
    return builder.build();
  }
}
