/** The disk abstraction, the segment log and the ordered key-value store. */
package io.oxbow.storage;
