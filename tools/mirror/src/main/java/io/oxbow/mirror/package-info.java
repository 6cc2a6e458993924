/** Keeps PostgreSQL tables of a fleet's current records and of its write log, as a client. */
package io.oxbow.mirror;
