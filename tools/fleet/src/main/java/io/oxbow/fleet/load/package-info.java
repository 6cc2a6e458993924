/** Builds a new fleet's state offline, as a backup from which its commit group is founded. */
package io.oxbow.fleet.load;
