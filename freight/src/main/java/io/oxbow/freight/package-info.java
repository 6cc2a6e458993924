/** The freight rules, as a procedure pack. */
package io.oxbow.freight;
