/** The local cluster launcher and the link-fault proxy. */
package io.oxbow.cluster;
