/** The commands that read and write single records, procedures and exceptions. */
package io.oxbow.cli.data;
