/** The tentative log and the commit log of a site node, and their truncation. */
package io.oxbow.site.log;
