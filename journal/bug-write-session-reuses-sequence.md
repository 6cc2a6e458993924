# `oxbow write --session` lost an acknowledged write after a failover

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A lone node acknowledged a receipt as `ana 1` and crashed. The same command for a second delivery also got `ana 1` at another node, and was discarded as a retry.
- **Cause.** The command took its sequence from one node's `next_sequence`. It keeps no state, so it could not know that the node lacked a write.
- **Fix.** `--session` needs `--sequence`. Without both, each command has a new session, as before.
- **Rejected.** Asking all nodes fails while one is down, and for two commands at once. A random suffix on the name would silently drop the order between commands, and break `--requires` and `oxbow verdict`.
- **Cost.** A script that passes only `--session` exits with 2, before it sends anything. It must count its sequences, or leave the option out.
- **Why the checks missed it.** The command's tests had no failover between two commands.
- **Test.** `CommandLineTest.writeNeverTakesItsSequenceFromANode`.
