package io.oxbow.engine.record;

/** Bits for an execution's uses of the catalog that neither its write nor its rows show. */
public final class CatalogUse {
  /** It looked up a site or a partition by name. */
  public static final int TOPOLOGY = 1;

  /** It tested the restrictions of a value that is none of its rows, or their cost may matter. */
  public static final int RESTRICTIONS = 2;

  /**
   * It is no plain call of a stored procedure, or it discarded effects that the catalog had been
   * applied to.
   */
  public static final int ANY = 4;

  public static final int BIT_COUNT = 3;

  private CatalogUse() {}
}
