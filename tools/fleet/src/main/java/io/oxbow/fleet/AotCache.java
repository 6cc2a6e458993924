package io.oxbow.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The JVM's ahead-of-time cache for an installation's site nodes: their classes, loaded and linked,
 * and the method profiles of a training run. A node runs without it, at a higher cost of starting.
 * See journal/cold-start.md.
 */
public record AotCache(Path file) {
  /** The JVM refuses to start with one of these options and a cache. */
  private static final Pattern CONFLICTING_OPTION =
      Pattern.compile("-XX:AOT(Cache|Mode|Configuration)|-Xshare|-XX:Shared|-XX:DumpLoadedClass");

  /** Returns the cache that suits this JVM and its jars, or empty outside an installation. */
  public static Optional<AotCache> forInstallation() {
    String home = System.getProperty("oxbow.home", "");
    if (home.isEmpty()) {
      return Optional.empty();
    }
    String fingerprint =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(File::new)
            .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified() / 1000)
            .collect(Collectors.joining("\n", System.getProperty("java.vm.version"), ""));
    UUID key = UUID.nameUUIDFromBytes(fingerprint.getBytes(UTF_8));
    return Optional.of(new AotCache(Path.of(home, "cache", "site-" + key + ".aot")));
  }

  /** Returns the options that make a node write a cache to {@code outputFile} when it exits. */
  public static List<String> listTrainingOptions(Path outputFile) {
    return List.of(
        "-XX:+UnlockDiagnosticVMOptions",
        // Adapters are machine code for this machine's processor, and a cache may be copied.
        "-XX:-AOTAdapterCaching",
        "-XX:AOTCacheOutput=" + outputFile);
  }

  public boolean exists() {
    return Files.isReadable(file);
  }

  /** Returns the options that use this cache beside {@code otherOptions}, or none if it cannot. */
  public List<String> listOptions(List<String> otherOptions) {
    if (!exists() || otherOptions.stream().anyMatch(CONFLICTING_OPTION.asPredicate())) {
      return List.of();
    }
    return List.of(
        "-XX:AOTCache=" + file,
        // At its default address the cache needs no relocation, so the nodes share its pages.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0",
        // A JVM whose options do not suit the cache ignores it, and must not say so in the JSON
        // log.
        "-Xlog:cds=off,aot=off");
  }

  /** Makes {@code trainedFile} this cache, atomically, and deletes those of other builds. */
  public void installFile(Path trainedFile) throws IOException {
    Path partialFile = file.resolveSibling(UUID.randomUUID() + ".partial");
    try {
      Files.copy(trainedFile, partialFile);
      try (FileChannel channel = FileChannel.open(partialFile)) {
        channel.force(true);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    try (DirectoryStream<Path> caches = Files.newDirectoryStream(file.getParent(), "site-*.aot")) {
      for (Path cache : caches) {
        if (!cache.equals(file)) {
          Files.deleteIfExists(cache);
        }
      }
    }
  }
}
