/** The benchmark of the commit group alone, fed over the real protocol by stand-ins for sites. */
package io.oxbow.bench.commit;
