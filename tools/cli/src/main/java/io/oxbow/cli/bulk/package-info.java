/** Restartable bulk import from CSV and JSON Lines, and consistent export. */
package io.oxbow.cli.bulk;
