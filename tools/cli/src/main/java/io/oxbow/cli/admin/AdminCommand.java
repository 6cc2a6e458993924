package io.oxbow.cli.admin;

import picocli.CommandLine.Command;

/** {@code oxbow admin}. */
@Command(
    name = "admin",
    description = "Operates a fleet: keys, tokens, sites, the commit group and backups.",
    subcommands = {
      KeyCommands.CreateKeys.class,
      KeyCommands.RenewCertificates.class,
      RotationCommands.RotateAuthority.class,
      RotationCommands.RotateTokenKey.class,
      IssueTokenCommand.class,
      RevocationCommands.ListCredentials.class,
      RevocationCommands.Revoke.class,
      RevocationCommands.Reinstate.class,
      ApplyTopologyCommand.class,
      SiteCopyCommands.Export.class,
      SiteCopyCommands.Install.class,
      RetireSiteCommand.class,
      GroupCommands.CreateGroup.class,
      RevertCommand.class,
      AuditPalletsCommand.class,
      GroupCommands.ReplaceMember.class,
      GroupCommands.FoundWitnesses.class,
      GroupCommands.SuspendProtection.class,
      GroupCommands.OverrideRestartRule.class,
      GroupCommands.OverridePeerWait.class,
      BackupCommands.Backup.class,
      VerifyBackupCommand.class,
      RestoreCommand.class,
      GapCommands.Confirm.class,
      GapCommands.Report.class,
      UpgradeCommands.class,
      AotCacheCommand.class,
      StatusCommand.class
    })
public final class AdminCommand {}
