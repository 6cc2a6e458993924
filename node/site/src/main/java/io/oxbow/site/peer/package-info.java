/** Anti-entropy and durability among the nodes of one site. */
package io.oxbow.site.peer;
