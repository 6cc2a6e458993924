/** Filters, groups and explains the exceptions that a scan visits. It does no I/O. */
package io.oxbow.server.exceptions;
