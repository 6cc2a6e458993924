/** Handlers of client requests. */
package io.oxbow.site.request;
