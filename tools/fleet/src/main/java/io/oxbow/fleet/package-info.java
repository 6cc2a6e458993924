/**
 * Running a production fleet: keys, node directories, supervised node processes and their JVM
 * options, founding the commit group, and changing the catalog. The local cluster builds on it.
 */
package io.oxbow.fleet;
