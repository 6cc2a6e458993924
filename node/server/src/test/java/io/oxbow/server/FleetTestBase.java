package io.oxbow.server;

import io.oxbow.engine.write.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh fleet, and a scanner's client for its site node. */
abstract class FleetTestBase {
  static final String NOOP = "{\"procedure\": \"noop\"}";

  TestFleet fleet;
  TestClient scanner;

  @BeforeEach
  void createFleet(@TempDir Path directory) throws IOException {
    fleet = new TestFleet(directory);
    scanner = createClient("ana", Role.SCANNER);
  }

  @AfterEach
  void stopFleet() throws InterruptedException {
    fleet.stopNodes();
  }

  FakeService startSiteNode() {
    return fleet.startNode(TestFleet.SITE_NODE, null);
  }

  TestClient createClient(String principal, Role role) {
    return new TestClient(
        fleet.topology.getNode(TestFleet.SITE_NODE),
        fleet.issueToken(principal, role).bearerToken());
  }
}
