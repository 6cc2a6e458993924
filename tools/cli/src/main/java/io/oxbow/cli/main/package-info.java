/** The entry point of the oxbow command, which lists the subcommands and reports their errors. */
package io.oxbow.cli.main;
