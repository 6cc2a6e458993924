/** What the subcommands share: connections, options, input and output. */
package io.oxbow.cli;
