# Tokens with scopes

## Problem

Any client token could do what every other could. In a trial, a token that was meant for marketing marked an order as paid.

## Where scopes are kept

| option | against |
| --- | --- |
| Signed tokens that carry their scopes | Revoking one needs a list anyway, and each request needs a signature check. |
| In the directory | An operator could not sign in, or revoke a token, just when the cluster is broken. |
| In the token files that nodes already reread | The files must be copied to each host, as they already were. We chose this. |

## The order of a line

The obvious form is `TOKEN name scopes`. But nodes reread the file each second, and may see it half saved. That line, cut after its first word,
is an old-style token with every right. With the name first, a name of 16 letters is one too. So a line is `[name] scopes TOKEN`. No token
can contain a bracket, and so no prefix of a line gives more than the line. A test cuts a line at each length.

For the same reason, a name with no scopes is an error, and a token whose line is changed in a file that has a mistake is revoked.

## Smaller choices

- The unnamed client token did not gain the right to list. Until now its holder had to know a key.
- In a batch, only the forbidden calls get 403. The Java client batches unrelated calls, and one should not fail the rest.
- `start` includes reading a saga's status, because the client polls that to wait for the end.
- The name goes into a journal entry's existing sender, as `client:NAME`, so no stored format changed and unnamed tokens pay nothing.
