package io.oxbow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.api.StatusReply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetireSiteCommandTest {
  @ParameterizedTest
  @CsvSource({
    "0, false, false, true",
    "4, false, true, false",
    "4, true, false, false",
    "4, true, true, true"
  })
  void onlyAConnectedSiteWithAPeerSiteLeavesItsTailToTheSeal(
      long tentativeCount, boolean hasPeerSite, boolean isConnected, boolean expected) {
    StatusReply status =
        new StatusReply(
            "hull-a",
            "hull",
            "site",
            "cluster",
            true,
            false,
            1,
            tentativeCount,
            ApiJson.MAPPER.createObjectNode().put("site_connected", isConnected));

    assertThat(RetireSiteCommand.canRequestSeal(status, hasPeerSite)).isEqualTo(expected);
  }
}
