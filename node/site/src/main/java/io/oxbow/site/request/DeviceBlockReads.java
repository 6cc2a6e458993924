package io.oxbow.site.request;

import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.TentativeValue;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads this site's {@link DeviceBlocks} from the published view. Every request does that, so the
 * store is read only after a commit that may have changed them. Owned by the main loop.
 */
public final class DeviceBlockReads {
  private final PublishedView published;
  private final String siteName;

  private @Nullable Object epoch;

  /** Null while the site is not registered. */
  private @Nullable RecordKey key;

  private byte @Nullable [] committedValue;
  private byte @Nullable [] decodedValue;
  private DeviceBlocks blocks = DeviceBlocks.NONE;

  public DeviceBlockReads(PublishedView published, String siteName) {
    this.published = published;
    this.siteName = siteName;
  }

  public boolean hasSessions(String principal) {
    return published.hasSessions(principal);
  }

  public DeviceBlocks readBlocks() {
    CommittedPrefix current = published.getPrefix();
    if (!current.getDeviceBlocksEpoch().equals(epoch)) {
      epoch = current.getDeviceBlocksEpoch();
      SiteRecord site = current.getCatalog().getSite(siteName);
      key = site == null ? null : DeviceBlocks.createKey(site);
      committedValue = key == null ? null : current.read(key);
    }
    TentativeValue tentative = key == null ? null : published.findTentativeValue(key);
    byte[] value = tentative == null ? committedValue : tentative.value();
    if (!Arrays.equals(value, decodedValue)) {
      blocks = DeviceBlocks.decode(value);
    }
    decodedValue = value;
    return blocks;
  }
}
