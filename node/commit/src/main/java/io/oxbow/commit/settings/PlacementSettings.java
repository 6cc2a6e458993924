package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * When the leader moves sites between the members.
 *
 * @param stormBacklogCount the least backlogs of a storm. With fewer, the followers' preparers
 *     could not saturate the leader's network
 * @param stormWriteFactor a storm's backlogs together have this multiple of {@link
 *     AdmissionSettings#liveMaxUnsentWrites}, which is seconds of work
 * @param healthyMillis a member gets sites back after it has been ready and fast for this long. One
 *     that has just recovered may be fast only because it has no sites
 * @param toleratedLinkCount a difference between two members' links that does not repay a move
 * @param linkMoveIntervalMillis the mean interval between one link's moves while the members are
 *     uneven. A move delays a site's verdicts for about 0.1 s
 */
public record PlacementSettings(
    @Setting("placement.storm_backlog_count") int stormBacklogCount,
    @Setting("placement.storm_write_factor") int stormWriteFactor,
    @Setting("placement.healthy_millis") int healthyMillis,
    @Setting("placement.tolerated_link_count") int toleratedLinkCount,
    @Setting("placement.link_move_interval_millis") int linkMoveIntervalMillis) {

  public static final PlacementSettings DEFAULTS =
      new PlacementSettings(10, 1_000, 20_000, 4, 50_000);

  public PlacementSettings {
    checkRange("placement.storm_backlog_count", stormBacklogCount, 1, Integer.MAX_VALUE);
    checkRange("placement.storm_write_factor", stormWriteFactor, 0, Integer.MAX_VALUE);
    checkRange("placement.healthy_millis", healthyMillis, 100, 86_400_000);
    checkRange("placement.tolerated_link_count", toleratedLinkCount, 0, Integer.MAX_VALUE);
    checkRange("placement.link_move_interval_millis", linkMoveIntervalMillis, 1_000, 86_400_000);
  }
}
