/** Brings a starting or damaged site node to a state in which it may serve. */
package io.oxbow.site.recovery;
