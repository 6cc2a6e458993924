package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.RaftNode;
import org.junit.jupiter.api.Test;

class MicroRaftVersionTest {
  @Test
  void libraryHasTheVersionThatRaftCoreWasWrittenFor() {
    assertThat(RaftNode.class.getPackage().getImplementationVersion())
        .as(
            "RaftCore uses io.microraft.impl. Before changing the expected version, check each"
                + " workaround in journal/raft-library.md and run `./oxbow simulate --seeds 1000`")
        .isEqualTo("0.9");
  }
}
