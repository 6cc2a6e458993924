package io.oxbow.server.config;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last address of each host name, also across restarts. A site's name server is often
 * behind its uplink, and its nodes must start and find one another without it. Certificates
 * authenticate the peers, so a stale address costs only a failed connection. Thread-safe.
 */
public final class AddressCache {
  public static final String FILE_NAME = "addresses.json";

  private static final Logger LOG = LoggerFactory.getLogger(AddressCache.class);
  private static final int FORMAT_VERSION = 1;
  private static final long REFRESH_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A blocking look-up. */
  public interface NameService {
    InetAddress resolveHost(String host) throws UnknownHostException;
  }

  private record Content(int formatVersion, Map<String, String> addresses) {
    private Content {
      ConfigurationFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
      addresses = Map.copyOf(ConfigurationFiles.requireField(addresses, "addresses"));
    }
  }

  private final @Nullable Path file;
  private final NameService nameService;
  private final Map<String, InetAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, Long> prefetchNanosByHost = new ConcurrentHashMap<>();
  private final Set<String> refreshingHosts = ConcurrentHashMap.newKeySet();

  /** Without a {@code file}, addresses last only as long as the process. */
  public AddressCache(@Nullable Path file, NameService nameService) {
    this.file = file;
    this.nameService = nameService;
    if (file != null && Files.exists(file)) {
      try {
        ConfigurationFiles.readJson(file, Content.class)
            .addresses()
            .forEach((host, address) -> addresses.put(host, InetAddress.ofLiteral(address)));
      } catch (ConfigurationException | IllegalArgumentException e) {
        LOG.warn("ignoring the address cache {}: {}", file, e.getMessage());
      }
    }
  }

  /** Blocks for a look-up. If that fails, returns the last known address, or null. */
  public @Nullable InetAddress resolveHost(String host) {
    try {
      InetAddress address = nameService.resolveHost(host);
      if (!address.getHostAddress().equals(host) && !address.equals(addresses.put(host, address))) {
        saveAddresses();
      }
      return address;
    } catch (UnknownHostException _) {
      return addresses.get(host);
    }
  }

  /**
   * Returns the last known address at once, or null. A known one is refreshed on {@code executor}.
   */
  public @Nullable InetAddress findAddress(String host, Executor executor) {
    InetAddress address = addresses.get(host);
    if (address != null) {
      startLookup(host, executor);
    }
    return address;
  }

  /** Looks {@code host} up on {@code executor}, unless it is an address or has a recent one. */
  public void prefetchAddress(String host, long nowNanos, Executor executor) {
    Long lastNanos = prefetchNanosByHost.get(host);
    boolean isRecent =
        addresses.containsKey(host) && lastNanos != null && nowNanos - lastNanos < REFRESH_NANOS;
    if (!isRecent && NetUtil.createByteArrayFromIpAddressString(host) == null) {
      prefetchNanosByHost.put(host, nowNanos);
      startLookup(host, executor);
    }
  }

  private void startLookup(String host, Executor executor) {
    if (refreshingHosts.add(host)) {
      executor.execute(
          () -> {
            resolveHost(host);
            refreshingHosts.remove(host);
          });
    }
  }

  private synchronized void saveAddresses() {
    if (file == null) {
      return;
    }
    Map<String, String> literals = new TreeMap<>();
    addresses.forEach((host, address) -> literals.put(host, address.getHostAddress()));
    try {
      ConfigurationFiles.writeJson(file, new Content(FORMAT_VERSION, literals));
    } catch (IOException e) {
      LOG.warn("cannot write the address cache {}: {}", file, e.toString());
    }
  }
}
