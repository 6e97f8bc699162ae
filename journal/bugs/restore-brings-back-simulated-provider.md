# A restored Tidewell paid at the simulated provider

**Found by** an independent tester, by reading. A cluster was made with the simulated provider, and its `node.toml` was then pointed at another. After a restore its payments went to a new simulated one.

**Cause.** A backup left the setting out whenever `cluster.json` listed a simulated provider, whatever the setting said.

**Fix.** It is left out only if it names that provider.

**Test.** `FoldersTest.aProviderThatHasReplacedTheSimulatedOneIsRestored`.
