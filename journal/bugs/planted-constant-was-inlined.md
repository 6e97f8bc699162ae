# A planted bug planted nothing

**Found by** us, when `simulation/plant-bugs` said that no test catches `large-cluster-goes-direct`.

**Cause.** The patch changed a constant that had moved to `ClusterMap`. The compiler inlines it into `HostRouting`, and only patched files are compiled again.

**Fix.** The patch now removes the check in `HostRouting`. The test is unchanged, and catches it.
