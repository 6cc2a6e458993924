/** The limits of the commit role, as records with defaults. */
package io.oxbow.commit.settings;
