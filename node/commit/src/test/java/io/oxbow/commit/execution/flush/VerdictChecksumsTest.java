package io.oxbow.commit.execution.flush;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.VerdictDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VerdictChecksumsTest {
  private final VerdictDigest digest = executeCommands(3, 0).takeDigest().orElseThrow();

  @Test
  void memberThatExecutedTheRangeComparesIt() {
    assertThat(executeCommands(3, 0).compareDigest(digest, 3)).contains(true);
    assertThat(executeCommands(3, 1).compareDigest(digest, 3)).contains(false);
  }

  @Test
  void memberThatAssignedFewerCsnsDiffers() {
    assertThat(executeCommands(2, 0).compareDigest(digest, 2)).contains(false);
  }

  @Test
  void memberThatCopiedTheEndOfTheRangeFromAnotherDoesNotCompare() {
    assertThat(executeCommands(1, 0).compareDigest(digest, 3)).isEmpty();
  }

  private static VerdictChecksums executeCommands(int count, int verdictByte) {
    VerdictChecksums checksums = new VerdictChecksums();
    Command command = new Command(0, 1, List.of());
    for (int csn = 1; csn <= count; csn++) {
      checksums.addCommand(
          csn,
          List.of(new LoggedSection(csn - 1, csn, 0, command, new byte[] {(byte) verdictByte})));
    }
    return checksums;
  }
}
