// Shows what remains of an upgrade.
import { formatSiteNames } from "./site-list.js";

/** Returns the remaining steps as {tone, text}. */
export function listUpgradeProblems({ members, source }, sites) {
  const { feature_version: current, supported_feature_version: supported } = source.details.upgrade;
  const nodes = [...members.map(({ status }) => status?.details ?? {}), ...sites.flatMap((site) => site.nodes)];
  const releases = new Set(nodes.map((node) => node.software_version).filter(Boolean));
  const texts = releases.size > 1 ? [`The nodes run several releases: ${[...releases].sort().join(", ")}.`] : [];
  if (current < supported) {
    const isUpgraded = (site) => site.nodes.length > 0 && site.nodes.every((node) => node.feature_version >= supported);
    const pendingSites = sites.filter((site) => !isUpgraded(site));
    texts.push(
      pendingSites.length === 0
        ? "Upgrade: every site runs this release. Run oxbow admin upgrade finalize."
        : `Upgrade: ${pendingSites.length} of ${sites.length} sites have yet to report this release: ${formatSiteNames(pendingSites)}.`,
    );
  }
  return texts.map((text) => ({ tone: "busy", text }));
}
