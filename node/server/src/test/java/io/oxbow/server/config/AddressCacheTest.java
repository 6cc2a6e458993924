package io.oxbow.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressCacheTest {
  private static final InetAddress OLD_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW_ADDRESS = InetAddress.ofLiteral("127.0.0.3");

  private InetAddress answer = OLD_ADDRESS;

  @Test
  void survivesRestartWithoutNameServerAndFollowsLaterChanges(@TempDir Path directory) {
    Path file = directory.resolve(AddressCache.FILE_NAME);
    new AddressCache(file, this::resolveHost).resolveHost("peer");
    answer = null;
    AddressCache restarted = new AddressCache(file, this::resolveHost);
    assertThat(restarted.resolveHost("peer")).isEqualTo(OLD_ADDRESS);
    assertThat(restarted.resolveHost("other")).isNull();

    answer = NEW_ADDRESS;
    List<Runnable> refreshes = new ArrayList<>();
    assertThat(restarted.findAddress("peer", refreshes::add)).isEqualTo(OLD_ADDRESS);
    assertThat(restarted.findAddress("peer", refreshes::add)).isEqualTo(OLD_ADDRESS);
    assertThat(refreshes).hasSize(1);
    refreshes.getFirst().run();
    assertThat(restarted.findAddress("peer", refreshes::add)).isEqualTo(NEW_ADDRESS);
  }

  @Test
  void prefetchRefreshesTheAddressOfAHostThatIsNeverDialed() {
    AddressCache cache = new AddressCache(null, this::resolveHost);
    List<Runnable> lookups = new ArrayList<>();
    cache.prefetchAddress("member", 0, Runnable::run);
    answer = NEW_ADDRESS;

    cache.prefetchAddress("member", Duration.ofSeconds(1).toNanos(), lookups::add);
    cache.prefetchAddress("member", Duration.ofMinutes(11).toNanos(), Runnable::run);

    assertThat(lookups).isEmpty();
    answer = null;
    assertThat(cache.resolveHost("member")).isEqualTo(NEW_ADDRESS);
  }

  private InetAddress resolveHost(String host) throws UnknownHostException {
    if (answer == null) {
      throw new UnknownHostException(host);
    }
    return answer;
  }
}
