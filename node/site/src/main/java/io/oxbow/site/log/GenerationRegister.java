package io.oxbow.site.log;

import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.wire.GenerationClaim;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest generation that a restore has claimed at this node. A node records each generation
 * for one history only, so two restores that reach a common node get different CSNs. Recording one
 * does not change which history the node follows. Every call blocks on the disk.
 */
public record GenerationRegister(Disk disk) {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationRegister.class);
  private static final String FILE = "generation";
  private static final int FORMAT_VERSION = 1;

  /** Durably records {@code claim} if its generation is the highest, and returns the highest. */
  public GenerationClaim recordClaim(GenerationClaim claim, Position own) {
    if (claim.getGeneration() < 1 || claim.getGeneration() > Histories.MAX_GENERATION) {
      throw new MalformedDataException("generation " + claim.getGeneration() + " is out of range");
    }
    GenerationClaim followed =
        createClaim(own.getHistoryId(), Histories.getGeneration(own.getCsn()));
    GenerationClaim stored = readClaim();
    GenerationClaim highest = stored.getGeneration() > followed.getGeneration() ? stored : followed;
    if (claim.getGeneration() <= highest.getGeneration()) {
      return highest;
    }
    ByteWriter output = new ByteWriter(16);
    output.writeLong(claim.getHistoryId());
    output.writeByte(claim.getGeneration());
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
    return claim;
  }

  private GenerationClaim readClaim() {
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (stored != null) {
        ByteReader input = new ByteReader(stored);
        return createClaim(input.readLong(), input.readByte());
      }
    } catch (DamagedDataException e) {
      LOG.warn("ignoring the recorded generation: {}", e.getMessage());
    }
    return GenerationClaim.getDefaultInstance();
  }

  private static GenerationClaim createClaim(long historyId, int generation) {
    return GenerationClaim.newBuilder().setHistoryId(historyId).setGeneration(generation).build();
  }
}
