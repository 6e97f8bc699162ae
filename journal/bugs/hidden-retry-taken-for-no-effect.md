# The JDK's own retry could hide that a call had been sent

## How it showed

It was known from reading the JDK (see [library assumptions](../library-assumptions.md)). With `jdk.httpclient.enableAllMethodRetry`, a POST
whose connection breaks is sent again. If the node has died, the second try can't connect, and the client said that nothing had been sent.

## Cause

The client inferred what had left from the type of the last exception, and took the last copy's answer for that of the only copy.

## Fix

`CountedBody` counts how often the JDK asks for the body. A failure after one copy, or an error after two, leaves the outcome unknown. The
JDK never asks for an empty body, so a write without one sends `{}`, which nodes read alike.

## Cost

Two bytes on some requests.

## Test

`HiddenRetriesTest`, which runs the client in a JVM that has the property.

## On the way

Reading the property would not do: the JDK also takes it from `net.properties`, and reads it only once.
