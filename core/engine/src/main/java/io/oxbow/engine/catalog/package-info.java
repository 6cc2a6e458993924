/**
 * The decoded records of the {@code _system} partition: sites, procedures, indexes, revocations and
 * restores.
 */
package io.oxbow.engine.catalog;
