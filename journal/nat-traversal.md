# NAT traversal: the protocol side

The transport and the lab are in [nat-transport.md](nat-transport.md).

## The problem

At 0f59222 a phone with default settings advertised an address that nobody could dial. 60 phones behind NAT with 2 public
peers did not converge in 300 rounds.

## Which addresses a punch may use

| Option | Result |
|---|---|
| A peer declares its candidates | Any enrolled peer could aim others at a third party. |
| The introducer checks the declared address of the family that it sees | The other family stays unchecked. |
| Signed observations from public peers | Phones have no signature library beyond TLS. |
| **Only observed addresses** | Chosen. |

A peer that is not public makes every connection from one punch port, so each neighbor sees its mapping. An introducer
passes on what it has observed, or what its own introducer observed. One probe over IPv6 shows the rendezvous the second
address. A peer therefore never needs to learn its own mapping. The only declared address is a private one, which goes only
to a peer that is seen at the same public host.

The punch port is separate from the listening port. Sharing it needs `SO_REUSEPORT` on the listener, which lets two peers
bind one port silently, and two public peers that dial each other at once would both start TLS as the client.

## Finding an introducer

Whoever names a peer is nearly always connected to it: a coordinator to its members, a member to its owners, an owner to its
gossip partners. Each connection remembers the peers that it has named, so most introductions need no public peer. Each
contact also names one rendezvous, for shares in doubt between two phones that have both restarted. The view holds only
public peers. Groups without one are found through referrals in gossip.

## Who may own a stripe

Assuming that punching works until it fails would make symmetric NATs owners first and then move their stripes. A success
rate cannot separate them either: with 30% of punches failing, a home router succeeds about 60% of the time, and a symmetric
NAT with IPv6 about 38% (computed). So a peer owns nothing until one punch has succeeded, and never if two public peers see it
at different ports.
