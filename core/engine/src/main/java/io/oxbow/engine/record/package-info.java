/**
 * The keys of records, the interface that reads them, and the outcome and effects of an execution.
 */
package io.oxbow.engine.record;
