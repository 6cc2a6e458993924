package io.oxbow.cli.bulk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** What an import makes of its rows. */
interface ImportPlan {
  /** The procedure of every write. */
  String getProcedure();

  /**
   * Returns whether each row is a write of its own, which runs in the file's order and may be
   * rejected without ending the import.
   */
  boolean isCallPerRow();

  /** Returns the JSON arguments of a chunk's write. */
  default String formatArguments(Chunk chunk) {
    return new String(chunk.argumentsJson(), StandardCharsets.UTF_8);
  }

  /** Checks every row, passes the writes to {@code sink}, and returns the number of rows. */
  long createChunks(RecordSource source, Consumer<Chunk> sink) throws IOException;
}
