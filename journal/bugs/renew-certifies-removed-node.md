# `skald renew` issued a certificate to a removed node

## How it showed

It was seen in a walk through the manual, after `remove-node`.

## Cause

The command went by the folders on disk, and a removed node leaves its folder behind.

## Fix

It renews the nodes that `cluster.json` lists.

## Cost

None.

## Test

`GrowingTest`, after it has removed a node.
