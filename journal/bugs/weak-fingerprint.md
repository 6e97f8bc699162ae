# Two bodies could be made to have one fingerprint

## How it showed

It was known from the design (see [JSON](../json.md)). The hash is built from a function that can be inverted, so a few lines of script give a
second body for any first. That body got the first one's answer in place of 409. So did a handler whose name had the same `hashCode`.

## Cause

The hash was chosen for speed, and guarded only against accidents.

## Fix

In format 3 the same field holds the first 64 bits of a SHA-256, of the handler's name and the body's meaning. A repeat matches if either
hash of it equals the stored one, so what earlier releases stored is still recognised, and is still weak until it expires. The weak hash can
also be steered to a stored strong one, but only by someone who knows the first body and means to be taken for its repeat.

## Cost

One more pass over the body of each keyed call, start and signal, and another for a start or for a call that makes outside calls. It was not
measured.

## Test

`SameValueTest.aBodyThatWasMadeToHaveTheSameFingerprintConflicts`.
