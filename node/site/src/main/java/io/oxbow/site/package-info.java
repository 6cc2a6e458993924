/** The site role: accepts tentative writes and reconciles with peers and headquarters. */
package io.oxbow.site;
