// Opens the fleet view and a site's page over TLS: check-fleet-tls.js DIRECTORY
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:tls";
import {
  cluster,
  DESKTOP_WIDTH,
  openDashboard,
  PHONE_WIDTH,
  signIn,
  startBrowser,
  waitForText,
} from "./dashboard-driver.js";

const UNTRUSTED_MEMBER = "hq-5";

// Chromium has no option for a CA file, so it gets the keys of the certificates that the CA verifies.
const trustedNodes = cluster.nodes.filter((node) => node.name !== UNTRUSTED_MEMBER);
const keyHashes = await Promise.all(trustedNodes.map((node) => fetchKeyHash(node.url)));
const browser = await startBrowser([`--ignore-certificate-errors-spki-list=${keyHashes.join()}`]);

for (const width of [DESKTOP_WIDTH, PHONE_WIDTH]) {
  const page = await openDashboard(browser, cluster.dashboard_url, width);
  await waitForText([page], "#problems", "4 of 5 members are healthy");
  await waitForText([page], "#problems", "does not trust its certificate");
  await waitForText([page], "#members tr", `${UNTRUSTED_MEMBER}No answer`);
  await waitForText([page], "#sites tr", "site-001Healthy");
  await page.locator("#sites").getByRole("link", { name: "site-001", exact: true }).click();
  await signIn(page);
  await waitForText([page], ".tile", "Commit groupConnected");
}
await browser.close();
process.exit();

async function fetchKeyHash(url: string): Promise<string> {
  const { hostname, port } = new URL(url);
  const socket = connect(Number(port), hostname, { ca: readFileSync(cluster.ca_certificate!) });
  await once(socket, "secureConnect");
  const key = socket.getPeerX509Certificate()!.publicKey.export({ type: "spki", format: "der" });
  socket.end();
  return createHash("sha256").update(key).digest("base64");
}
