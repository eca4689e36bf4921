# Port mapping, and addresses behind a proxy

## The problem

A peer could ask its router for a port only by UPnP, and by reading, it handled three of UPnP's errors badly. Separately, a first peer whose port was
published by a TCP proxy saw every caller at the proxy's address and called them back there, so no volunteer ever counted as dialable.

## The library

| option | why not, or why |
| --- | --- |
| `portmapper` 0.20.3, which has all three protocols | By its source, a caller cannot name the outside port, and UPnP takes any. We need the same one for TCP and UDP, or QUIC is lost, and the given one for `--public-address`. Its leases last two hours and are renewed after one, so a router's restart would go unnoticed that long. Not built |
| **`crab_nat` for PCP and NAT-PMP, `netdev` to find the router, and `igd-next` as before** | Each takes the port and the lease. The renewal loop stays ours |

PCP goes first, since it fails within 2 s and UPnP's search takes 10. After that, whichever worked goes first.

| UPnP's error | before | now |
| --- | --- | --- |
| 725, only permanent leases | Took one, which a kill left open for good | Takes none. Such a peer is undialable unless its port is forwarded by hand, but may [punch](hole-punching.md) |
| 718, a conflict with the mapping that is being renewed | Moved to the next port each minute | Looks the mapping up, and replaces it if it is its own |
| 729, a port that was forwarded in another way | Gave up | Tries the next |

Those three are tested against a scripted router, and PCP and UPnP against miniupnpd. NAT-PMP is not tested, since miniupnpd always answers PCP too. No real router was tried.

## Behind a proxy

Both ends can tell: a public address was dialled, and the call seems to come from a private one or from the dialled one. The caller then names its own address, which is its router's
or its machine's, and the helper dials that if it is public. This lets a member have a proxied peer dial a stranger, which `--public-address` already lets it do to every peer.

A volunteer behind a forward made by hand has no way to learn its address from such a helper. It does as soon as any other member is dialable.
