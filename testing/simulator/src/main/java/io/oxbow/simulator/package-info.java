/** Seeded whole-cluster simulation of the production state machines. */
package io.oxbow.simulator;
