/** The topology file, the node file, and the binding of dotted settings to settings records. */
package io.oxbow.server.config;
