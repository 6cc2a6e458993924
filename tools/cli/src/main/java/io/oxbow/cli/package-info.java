/** The oxbow command. */
package io.oxbow.cli;
