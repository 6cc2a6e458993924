/** The injected runtime on real threads, with the process's metrics and log. */
package io.oxbow.server.process;
