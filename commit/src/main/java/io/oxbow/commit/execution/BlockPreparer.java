package io.oxbow.commit.execution;

/** The stage that a link's blocks pass before they are ordered. Owned by the main loop. */
public final class BlockPreparer {
  BlockPreparer() {}

  /** The blocks of one upload link, in order. */
  public interface UploadStream {
    /** Calls {@code onPrepared} once the block and all earlier ones may be ordered. */
    void addBlock(byte[] payload, Runnable onPrepared);

    /** Drops the waiting blocks, whose callbacks then never run. */
    default void close() {}
  }

  public UploadStream openStream(String replicaSet) {
    return (_, onPrepared) -> onPrepared.run();
  }
}
