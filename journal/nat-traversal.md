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

The punch test skipped every peer with which a punch had failed. In a swarm of two phones, one failure during an address change
therefore left both without stripes for good; the lab's test found that. Repeating at the same short intervals used up the
attempts that the next section allows for a host, and then failed too. Repeats now start at one timeout.

## A modified introducer

The introducer is the only source of the other end's addresses. A modified one could cause 64 punches a timeout to any address,
the victim's own loopback included, and dials at any rate. None of the first three options was built.

| Option | Why not |
|---|---|
| The asker signs its addresses with its enrolled key | The introducer is enrolled, so it signs as the asker. An honest asker knows its mapping only from an observer, so it would sign a modified public peer's lie. Phones would need ECDSA in Python. |
| Tunnel first, and exchange addresses inside it | The same two holes. It also doubles the handshakes, and sends a new group's through its coordinator. |
| Two introducers must agree | In a new group, and between groups, there is usually only one. |
| **The introduced peer limits what an unverified host gets** | Chosen. |

Only a finished TLS handshake proves that an enrolled peer is at a host, and that needs a first packet. So a host gets 8 attempts
and then one in 8 timeouts, which is 512 times fewer than before, and punches go to no system port and no internal address.
A modified peer can still gossip a false public address, so closing punches completely would not protect a third party.
