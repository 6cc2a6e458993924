/** A Bayou replica: the committed prefix, the tentative tail and the view that they add up to. */
package io.oxbow.site.replica;
