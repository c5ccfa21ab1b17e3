# Replacing certificates while the cluster runs

Area: the hub.

A node read `ca.pem` once. So one stolen key meant new secrets, new tokens and a restart of every node and producer.

## What is revoked

| option | verdict |
| --- | --- |
| an X.509 revocation list | Lost. It needs serial numbers, and `init --renew` overwrites the files, so nobody has those of a node's earlier certificates, which are still in date. Existing authorities also lack the right to sign such a list. It would have served curl and psql too |
| a node's name and a time | Chosen: it covers all that the node was ever issued |
| in a file of its own | Lost: two files can arrive apart, and each client would need a second option |
| as lines before the certificates in `ca.pem` | Chosen. OpenSSL and the JDK skip them. A count of authorities reveals a half-copied file, and an edition an outdated one |
| spread by the hubs | Lost: shippers have no link, and the nodes' own files must be handed out anyway |

## Live connections

Retiring an authority ends every connection that was made before the new certificates came, honest ones too. A batch that a follower is forwarding would then get 503.
So a `CallChannel` takes a new connection whenever its node's certificates change, and a refused connection ends 3 s late. Raft's calls and the links already dial again by themselves.
A revoked thief gains those 3 s.

## The catalog's proofs

A proof named its authority, and a hub signed everything anew when that changed. My first plan did the same live. But the hubs cannot change at one instant. By my reading of `Session.confirm`, a site that is sent one entry under
two authorities can confirm only one of them. I did not try it. Instead each successor's certificate repeats the first authority's digest, so proofs keep their name and nothing is signed again.
Whether a signer may still sign is now asked of its certificate. Each new edition of `ca.pem` has the hubs vet the sites anew, since one that was away may hold the only copy of a genuine entry.

## Checking the steps

Site nodes need not be reachable from the operator's machine, and need not have an operator's token. So the commands ask the hubs, to which each leader reports its three nodes ([upgrades.md](upgrades.md)).
Clients cannot be checked. My own run made just that slip: its pooled clients kept the old `ca.pem`, and failed from the step `use` on.
Cross-signing the new authority would only have moved that failure to `retire`.

On secrets that 0.1.0 had made, a real shipper, `query watch` and psql with `verify-full` went through a revocation, a renewal and a replacement. All 796 lines counted once.
