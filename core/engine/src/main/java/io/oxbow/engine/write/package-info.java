/**
 * A write, as its client requests it and as it is encoded, with its ids, caller and tentative
 * order.
 */
package io.oxbow.engine.write;
