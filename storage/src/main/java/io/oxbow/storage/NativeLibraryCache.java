package io.oxbow.storage;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.jar.JarEntry;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from the user's cache directory. RocksDB's own loader extracts a
 * copy for each process, which shares no pages with the others and stays behind after a kill.
 */
final class NativeLibraryCache {
  private static final Logger logger = LoggerFactory.getLogger(NativeLibraryCache.class);

  private static boolean loaded;

  private NativeLibraryCache() {}

  static synchronized void loadRocksDb() {
    if (loaded) {
      return;
    }
    try {
      RocksDB.loadLibrary(List.of(extractRocksDb(getCacheDirectory()).toString()));
    } catch (IOException | UnsupportedOperationException | UnsatisfiedLinkError e) {
      logger.warn(
          "cannot use the native library cache, extracting a private copy: {}", e.toString());
      RocksDB.loadLibrary();
    }
    loaded = true;
  }

  /** Returns the directory that holds the library, named after the library's checksum. */
  static Path extractRocksDb(Path cacheDirectory) throws IOException {
    String resourceName = Environment.getJniLibraryFileName("rocksdb");
    URL resource = RocksDB.class.getResource("/" + resourceName);
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
      throw new IOException("no jar contains " + resourceName);
    }
    JarEntry entry = connection.getJarEntry();
    Path directory = cacheDirectory.resolve("rocksdb-%08x".formatted(entry.getCrc()));
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // This is the name that RocksDB.loadLibrary(List) looks for.
    Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (library.toFile().length() != entry.getSize()) {
      try (FileChannel lock = openForWriting(directory.resolve("lock"))) {
        lock.lock();
        if (library.toFile().length() != entry.getSize()) {
          copyAtomically(connection, directory.resolve("partial"), library);
        }
      }
    }
    return directory;
  }

  private static void copyAtomically(JarURLConnection source, Path temporaryPath, Path target)
      throws IOException {
    try (InputStream input = source.getInputStream();
        FileChannel output = openForWriting(temporaryPath)) {
      input.transferTo(Channels.newOutputStream(output));
      output.force(true);
    }
    Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
  }

  private static FileChannel openForWriting(Path path) throws IOException {
    return FileChannel.open(
        path,
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.TRUNCATE_EXISTING);
  }

  /** The directory belongs to the user: in a shared one, another user could plant a library. */
  private static Path getCacheDirectory() throws IOException {
    String cacheHome = System.getenv("XDG_CACHE_HOME");
    Path directory =
        cacheHome == null || cacheHome.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".cache", "oxbow")
            : Path.of(cacheHome, "oxbow");
    if (!directory.isAbsolute()) {
      throw new IOException("cache directory " + directory + " is not an absolute path");
    }
    return directory;
  }
}
