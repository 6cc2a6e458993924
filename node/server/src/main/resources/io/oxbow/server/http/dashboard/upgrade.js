// Shows what remains of an upgrade.
import { formatSiteNames } from "./site-list.js";

/** Returns the remaining steps as {tone, text}. */
export function listUpgradeProblems({ members, source }, sites) {
  const current = source.details.upgrade.feature_version;
  const getSupported = ({ status }) => status?.details.upgrade.supported_feature_version ?? 0;
  const supported = Math.max(...members.map(getSupported));
  const nodes = [...members.map(({ status }) => status?.details ?? {}), ...sites.flatMap((site) => site.nodes)];
  const releases = new Set(nodes.map((node) => node.software_version).filter(Boolean));
  const texts = releases.size > 1 ? [`The nodes run several releases: ${[...releases].sort().join(", ")}.`] : [];
  const oldMembers = members.filter((member) => member.status && getSupported(member) < supported);
  if (oldMembers.length > 0) {
    texts.push(`Upgrade: these commit nodes have yet to be upgraded: ${oldMembers.map(({ name }) => name).join(", ")}.`);
  } else if (current < supported) {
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
