/** Assembles a site node from the other packages, and runs its event loop. */
package io.oxbow.site.node;
