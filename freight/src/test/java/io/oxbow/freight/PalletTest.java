package io.oxbow.freight;

import static io.oxbow.engine.Outcome.APPLIED;
import static io.oxbow.engine.Outcome.MERGED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PalletTest {
  private static final String FIRST_PALLET = "{'partition':'site','key':'pallet/P1'";

  private final FreightStore store = new FreightStore();

  @BeforeEach
  void createPallets() throws Exception {
    store.assertResult(
        "create_pallet", "'pallet_id':'P1','location':'A'", APPLIED, "{'pallet_id':'P1'}");
    store.assertApplied("create_pallet", "'pallet_id':'P2','location':'A'");
  }

  @Test
  void secondClaimGetsAnAlternativeOrNamesTheHolder() throws Exception {
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    String claim = "'pallet_id':'P1','holder':'y','alternatives':['P0','P1','P2']";
    store.assertResult("claim_pallet", claim, MERGED, "{'pallet_id':'P2'}");
    store.assertRejected("claim_pallet", claim, "pallet_held", FIRST_PALLET + ",'holder':'x'}");
    store.assertResult("release_pallet", claim, MERGED, "{'pallet_id':'P2'}");
    store.assertRecord("site", "pallet/P1", "{'location':'A','holder':'x'}");
    store.assertRecord("site", "pallet/P2", "{'location':'A','holder':null}");
    store.assertRejected(
        "claim_pallet",
        "'pallet_id':'P0','holder':'x'",
        "unknown_pallet",
        "{'partition':'site','key':'pallet/P0'}");
  }

  @Test
  void onlyTheHolderReleasesOrMovesAHeldPallet() throws Exception {
    store.assertRejected(
        "release_pallet", "'pallet_id':'P1','holder':'x'", "pallet_not_held", FIRST_PALLET + "}");
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    String held = FIRST_PALLET + ",'holder':'x'}";
    store.assertRejected("release_pallet", "'pallet_id':'P1','holder':'y'", "pallet_held", held);
    store.assertRejected(
        "move_pallet", "'pallet_id':'P1','from':'A','to':'B'", "pallet_held", held);
    store.assertResult(
        "move_pallet",
        "'pallet_id':'P1','from':'A','to':'B','holder':'x'",
        APPLIED,
        "{'location':'B'}");
    store.assertRejected(
        "move_pallet",
        "'pallet_id':'P1','from':'A','to':'C'",
        "wrong_location",
        FIRST_PALLET + ",'location':'B'}");
    store.assertApplied("release_pallet", "'pallet_id':'P1','holder':'x'");
    store.assertRecord("site", "pallet/P1", "{'location':'B','holder':null}");
  }

  @Test
  void moveToAnotherPartitionNeverOverwritesOrDuplicates() throws Exception {
    store.assertApplied(
        "move_pallet", "'pallet_id':'P1','from':'A','to':'A','to_partition':'site'");
    store.assertRejected(
        "create_pallet", "'pallet_id':'P1','location':'Z'", "already_exists", FIRST_PALLET + "}");
    String move = "'pallet_id':'P1','from':'A','to':'B','to_partition':'region'";
    store.assertApplied("move_pallet", move);
    store.assertRecord("region", "pallet/P1", "{'location':'B','holder':null}");
    store.assertRejected("move_pallet", move, "wrong_location", FIRST_PALLET + ",'location':null}");
    store.assertApplied("create_pallet", "'pallet_id':'P1','location':'A'");
    store.assertRejected(
        "move_pallet", move, "already_exists", "{'partition':'region','key':'pallet/P1'}");
  }
}
