package io.oxbow.checker;

/** The store's promises. Each violation names one. */
public enum Check {
  ALWAYS_WRITABLE("AlwaysWritable"),
  ACKNOWLEDGED_WRITE_SURVIVES("AcknowledgedWriteSurvives"),
  EXACTLY_ONE_VERDICT("ExactlyOneVerdict"),
  AT_MOST_ONCE("AtMostOnce"),
  COMMIT_IS_DURABLE("CommitIsDurable"),
  /** Only the simulator checks it, since a history does not show the witnesses. */
  WITNESSED_BEFORE_EXECUTION("WitnessedBeforeExecution"),
  SERIAL_EXECUTION("SerialExecution"),
  IDENTICAL_PREFIX("IdenticalPrefix"),
  SESSION_GUARANTEES("SessionGuarantees"),
  CONSISTENT_VIEW("ConsistentView"),
  OWNED_OUTCOME_STANDS("OwnedOutcomeStands"),
  /** In a history, the model of {@link #SERIAL_EXECUTION} checks it. */
  QUARANTINE_BINDS("QuarantineBinds"),
  CHOICE_IS_KEPT("ChoiceIsKept"),
  CHANGE_IS_REPORTED("ChangeIsReported"),
  /** The devices check it themselves. */
  LOCAL_COPY("LocalCopy"),
  /** Likewise. */
  SIGNED_DELIVERY("SignedDelivery"),
  CONVERGENCE("Convergence");

  private final String displayName;

  Check(String displayName) {
    this.displayName = displayName;
  }

  public String getDisplayName() {
    return displayName;
  }
}
