/** Carries a site's uploads, feed and queries to and from the commit group. */
package io.oxbow.site.uplink;
