/** Decides how long background work may wait, so that it is done in batches. */
package io.oxbow.site.pacing;
