# `skald upgrade` reported success for a cluster that it could not reach

**Found** by an independent tester's reading of cd457273, and then shown by our test.

**Cause.** If no node listened, the command took the cluster for stopped, skipped its check and exited with 0. On separate machines a firewall looks the same, and there the check is the command's
whole purpose. A deploy script would have gone on to restart the nodes on a build that strands sagas.

**Fix.** On separate machines it fails, unless `--force` is given.

**Test.** `FoldersTest.anUpgradeThatReachesNoMachineDoesNotReportSuccess`.
