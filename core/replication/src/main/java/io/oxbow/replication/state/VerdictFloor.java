package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record that expires a session's oldest verdict runs in one replica set. No view shows a run
 * that it covers, and each store drops those at its own pace, without tombstones. A floor never
 * decreases, so a dropped run stays covered.
 *
 * @param sequence the last sequence of the last covered run
 * @param csn a run that was written after this is not covered, since it is of a late write
 */
public record VerdictFloor(long sequence, long csn) {
  private static final byte KEY_TAG = 'x';
  private static final VerdictFloor NONE = new VerdictFloor(0, 0);

  /** Returns the key of the floor of the session of {@code runKey}. */
  public static RecordKey createKey(RecordKey runKey) {
    return replaceTag(RecordKey.wrap(VerdictKeys.getSessionPrefix(runKey.getEncoded())));
  }

  public static boolean isFloorKey(RecordKey key) {
    return VerdictKeys.hasTag(key, KEY_TAG);
  }

  public static SessionKey getKeySession(RecordKey floorKey) {
    byte[] encoded = floorKey.getEncoded();
    return SessionKey.wrap(
        Arrays.copyOfRange(encoded, floorKey.getPartitionLength() + 2, encoded.length - 1));
  }

  public static VerdictFloor decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    ByteReader input = new ByteReader(value);
    return new VerdictFloor(input.readVarint(), input.readVarint());
  }

  public static VerdictFloor readFloor(StateView view, RecordKey runKey) {
    return decode(view.readValue(createKey(runKey)));
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(2 * ByteWriter.MAX_VARINT_BYTES);
    output.writeVarint(sequence);
    output.writeVarint(csn);
    return output.toByteArray();
  }

  /** {@code run} is a run of this floor's session, or its tombstone. */
  public boolean covers(Effect run) {
    return VerdictKeys.getSequence(run.key().getEncoded()) <= sequence && run.version() <= csn;
  }

  public boolean covers(VerdictFloor other) {
    return other.sequence <= sequence && other.csn <= csn;
  }

  /**
   * Returns {@code cursor}, which is over {@code range}, without the runs that {@code view} covers.
   */
  public static StateCursor hideCoveredRuns(StateView view, KeyRange range, StateCursor cursor) {
    return VerdictKeys.mayContainRuns(range) ? new HidingCursor(view, cursor) : cursor;
  }

  /** Returns the floors that may cover a run in {@code range}, which lies in one partition. */
  public static List<Effect> listFloors(StateView view, KeyRange range) {
    List<Effect> floors = new ArrayList<>();
    if (!VerdictKeys.mayContainRuns(range)) {
      return floors;
    }
    String partition = RecordKey.wrap(range.startKey()).getPartition();
    KeyRange allRuns = VerdictKeys.getPartitionRange(partition);
    KeyRange runs = range.intersect(allRuns);
    if (runs.isEmpty()) {
      return floors;
    }
    RecordKey startKey = replaceTag(RecordKey.wrap(runs.startKey()));
    // The range may start among a session's runs, whose floor sorts before them.
    Effect first = view.findFloor(RecordKey.of(partition, new byte[] {KEY_TAG}), startKey);
    byte[] endKey = runs.endKey().clone();
    int tagIndex = startKey.getPartitionLength() + 1;
    endKey[tagIndex] = (byte) (endKey[tagIndex] + KEY_TAG - VerdictKeys.RUN_TAG);
    try (StateCursor cursor =
        view.openCursor(
            new KeyRange((first == null ? startKey : first.key()).getEncoded(), endKey),
            StateCursor.Direction.ASCENDING)) {
      for (Effect floor; (floor = cursor.readNextLive()) != null; ) {
        floors.add(floor);
      }
    }
    return floors;
  }

  private static RecordKey replaceTag(RecordKey key) {
    byte[] encoded = key.getEncoded().clone();
    encoded[key.getPartitionLength() + 1] = KEY_TAG;
    return RecordKey.wrap(encoded);
  }

  private static final class HidingCursor implements StateCursor {
    private final StateView view;
    private final StateCursor cursor;
    private byte @Nullable [] floorRunKey;
    private VerdictFloor floor = NONE;

    HidingCursor(StateView view, StateCursor cursor) {
      this.view = view;
      this.cursor = cursor;
    }

    @Override
    public @Nullable Effect readNext() {
      Effect record = cursor.readNext();
      while (record != null && VerdictKeys.isRunKey(record.key()) && isCovered(record)) {
        record = cursor.readNext();
      }
      return record;
    }

    @Override
    public void close() {
      cursor.close();
    }

    private boolean isCovered(Effect run) {
      if (floorRunKey == null || !VerdictKeys.isInSession(run.key().getEncoded(), floorRunKey)) {
        floorRunKey = run.key().getEncoded();
        floor = readFloor(view, run.key());
      }
      return floor.covers(run);
    }
  }
}
