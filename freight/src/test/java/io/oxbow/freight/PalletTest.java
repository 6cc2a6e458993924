package io.oxbow.freight;

import static io.oxbow.engine.record.Outcome.APPLIED;
import static io.oxbow.engine.record.Outcome.MERGED;
import static org.assertj.core.api.Assertions.assertThat;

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
    store.assertRejected(
        "claim_pallet", claim, "pallet_held", FIRST_PALLET + ",'holder':'x','site':'site'}");
    store.assertResult("release_pallet", claim, MERGED, "{'pallet_id':'P2'}");
    store.assertRecord(
        "site",
        "pallet/P1",
        "{'location':'A','holder':'x','holder_site':'site','holder_principal':'ana'}");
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
    String held = FIRST_PALLET + ",'holder':'x','site':'site'}";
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
    store.putRecord("region", "pallet/P2", "{'location':'A','holder':null}");
    store.assertRejected(
        "move_pallet",
        move.replace("P1", "P2"),
        "already_exists",
        "{'partition':'region','key':'pallet/P2'}");
  }

  @Test
  void claimArgumentsReleaseThePalletOfThatClaim() throws Exception {
    String second = "'pallet_id':'P1','holder':'x','alternatives':['P2']";
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    store.assertResult("claim_pallet", second, MERGED, "{'pallet_id':'P2'}");
    store.assertResult("release_pallet", second, MERGED, "{'pallet_id':'P2'}");
    assertThat(store.getRecord("site", "pallet/P1")).containsEntry("holder", "x");
  }

  @Test
  void argumentsOfARejectedClaimReleaseNoOtherClaim() throws Exception {
    String second = "'pallet_id':'P1','holder':'x','alternatives':['P2']";
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    store.assertApplied("claim_pallet", "'pallet_id':'P2','holder':'y'");
    store.assertVerdict("claim_pallet", second, "pallet_held");
    store.assertRejected(
        "release_pallet", second, "ambiguous_release", FIRST_PALLET + ",'pallet_ids':['P1']}");
    assertThat(store.getRecord("site", "pallet/P1")).containsEntry("holder", "x");
  }

  @Test
  void releaseFollowsAClaimThatWasPredictedToFailAndCommits() throws Exception {
    String second = "'pallet_id':'P1','holder':'x','alternatives':['P2']";
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    store.assertApplied("claim_pallet", "'pallet_id':'P2','holder':'y'");
    FreightStore cut = store.cutSite("site");
    cut.assertVerdict("claim_pallet", second, "pallet_held");
    cut.assertVerdict("release_pallet", second, "ambiguous_release");
    store.assertApplied("release_pallet", "'pallet_id':'P2','holder':'y'");
    assertThat(store.commitWrites(cut)).containsExactly("MERGED", "MERGED");
    assertThat(store.getRecord("site", "pallet/P1")).containsEntry("holder", "x");
    store.assertRecord("site", "pallet/P2", "{'location':'A','holder':null}");
  }

  @Test
  void releaseDoesNotGuessBetweenEqualClaims() throws Exception {
    String claim = "'pallet_id':'P1','holder':'x','alternatives':['P2']";
    store.assertApplied("claim_pallet", claim);
    store.assertVerdict("claim_pallet", claim, "MERGED");
    store.assertRejected(
        "release_pallet", claim, "ambiguous_release", FIRST_PALLET + ",'pallet_ids':['P1','P2']}");
    store.assertApplied("release_pallet", "'pallet_id':'P2','holder':'x'");
    store.assertApplied("release_pallet", claim);
  }

  @Test
  void releaseFollowsItsClaimToAnAlternative() throws Exception {
    String claim = "'pallet_id':'P1','holder':'x','alternatives':['P2']";
    FreightStore cut = store.cutSite("site");
    cut.assertApplied("claim_pallet", claim);
    cut.assertApplied("release_pallet", claim);
    store.assertApplied("claim_pallet", claim);
    assertThat(store.commitWrites(cut)).containsExactly("MERGED", "MERGED");
    assertThat(store.getRecord("site", "pallet/P1")).containsEntry("holder", "x");
    store.assertRecord("site", "pallet/P2", "{'location':'A','holder':null}");
  }

  @Test
  void idStaysTakenInAPartitionThatThePalletLeft() throws Exception {
    FreightStore cut = store.cutSite("second");
    cut.assertVerdict("create_pallet", "'pallet_id':'P1','location':'A'", "already_exists");
    cut.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'y'");
    String move = "'pallet_id':'P1','from':'A','to':'A','holder':'x',";
    store.assertApplied("claim_pallet", "'pallet_id':'P1','holder':'x'");
    store.assertApplied("move_pallet", move + "'to_partition':'region'");
    assertThat(store.commitWrites(cut)).containsExactly("already_exists", "unknown_pallet");
    assertThat(store.getRecord("site", "pallet/P1")).isNull();

    store.assertApplied("move_pallet", move + "'partition':'region','to_partition':'site'");
    assertThat(store.getRecord("site", "moved_pallet/P1")).isNull();
    store.assertRecord("region", "moved_pallet/P1", "{'to_partition':'site'}");
  }
}
