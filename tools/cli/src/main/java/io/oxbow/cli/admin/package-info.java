/** The commands that deploy and operate a fleet: {@code admin} and {@code machine}. */
package io.oxbow.cli.admin;
