package io.oxbow.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AotCacheTest {
  @TempDir private Path directory;

  @Test
  void isUsedOnlyIfItExistsAndNoOptionConflicts() throws IOException {
    AotCache cache = new AotCache(directory.resolve("site-1.aot"));
    assertThat(cache.listOptions(List.of())).isEmpty();
    Files.createFile(cache.file());
    assertThat(cache.listOptions(List.of("-Xmx1g"))).contains("-XX:AOTCache=" + cache.file());
    assertThat(cache.listOptions(List.of("-Xmx1g -XX:SharedArchiveFile=other.jsa"))).isEmpty();
    assertThat(cache.listOptions(AotCache.listTrainingOptions(directory.resolve("new")))).isEmpty();
  }

  @Test
  void installationDeletesOnlyOtherBuildsCaches() throws IOException {
    Files.createFile(directory.resolve("site-1.aot"));
    Files.createFile(directory.resolve("commands.jsa"));
    AotCache cache = new AotCache(directory.resolve("site-2.aot"));
    cache.installFile(Files.writeString(directory.resolve("trained"), "content"));
    assertThat(cache.file()).hasContent("content");
    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("site-2.aot", "commands.jsa", "trained");
  }
}
