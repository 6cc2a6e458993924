/** Derives keys, partitions and compensations from a write without executing its body. */
package io.oxbow.engine.analysis;
