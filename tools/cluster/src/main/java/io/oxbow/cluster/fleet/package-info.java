/**
 * What a production fleet and the local cluster have in common: keys, node directories, node
 * processes and their JVM options, founding the commit group, and changing the catalog.
 */
package io.oxbow.cluster.fleet;
