package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import java.io.File;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;

final class DashboardTest extends FleetTestBase {
  private static final Pattern REFERENCE = Pattern.compile("(?:src=|href=|from )\"([^\"]+)\"");

  @Test
  void statusHasTheProjectVersion() throws Exception {
    startSiteNode();
    Document pom =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new File("../../pom.xml"));
    String version = XPathFactory.newInstance().newXPath().evaluate("/project/version", pom);

    assertThat(scanner.get("/v1/status").response().body())
        .contains("\"software_version\":\"" + version + "\"");
  }

  @Test
  void servesEveryReferencedFileItselfUnderAStrictPolicy() throws Exception {
    startSiteNode();
    TestClient anonymous = scanner.withToken(null);
    Set<String> visited = new HashSet<>();

    for (Queue<String> paths = new ArrayDeque<>(List.of("/")); !paths.isEmpty(); ) {
      TestClient.Reply reply = anonymous.get(paths.remove());
      assertThat(reply.getStatus()).isEqualTo(200);
      assertThat(reply.getHeader("Content-Security-Policy"))
          .contains("default-src 'none'", "require-trusted-types-for 'script'")
          .doesNotContain("unsafe");
      REFERENCE
          .matcher(reply.response().body())
          .results()
          .map(match -> match.group(1).replace("./", "/dashboard/"))
          .filter(visited::add)
          .forEach(paths::add);
    }

    assertThat(visited)
        .contains("/dashboard/chart.js")
        .allMatch(path -> path.startsWith("/dashboard/"));
    anonymous.get("/dashboard/..%2FRoute.class").assertProblem(ErrorCode.NOT_FOUND);
    anonymous.get("/dashboard/missing.js").assertProblem(ErrorCode.NOT_FOUND);
    assertThat(anonymous.get("/openapi.json").getStatus()).isEqualTo(200);
  }
}
