# Limits in certificates

## Problem

A phone states its own weight. In the launch example, one that reported 1,000 times its example count was nearly the whole average, and nothing but its revocation stopped it.

## Decisions

The options that lost were argued, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the limits? | Two URIs among the certificate's alternative names | An extension: `ssl` does not return it, and a phone has no other parser. A swarm setting: the operator's own peers need other limits |
| Who checks? | The peer at the other end of the author's TLS connection: in joins, offers, the header of an upload, a request to a proxy, and a half in pairs | Every peer, from limits in the map of joins: joins are unsigned, so that proves no more, and a block that some peers refuse would split the swarm |
| What follows? | The connection is closed, and the log names the device | Scaling the upload down: masks cancel only if all members have one factor |
| A weight above the limit | An error at once | Clamping it silently would hide the fault that the limit is for |
| A renewal | It keeps the limits, which the swarm directory records | Without that record, the yearly renewal would remove them |

A renewal can forbid what a directory already has. Its pending steps are then dropped, and the step weight in its join is lowered, or every neighbor would refuse it for good.
A joined weight or a plain update must not be dropped, so such a directory does not open until its certificate allows them.

## What it does not stop

An aggregator sees a header and masked integers, so a modified peer can send any mass under an allowed weight. It can also call that mass a rounding remainder, or the entry of a leaver,
and as an aggregator or an owner it can forge whole sums. The limits stop an application's faults, and make a modified peer lie. They do not bound its effect.

## Evidence

`tests/protocol/test_device_limits.py` has simulated peers that ignore their own limits. Without the aggregator's check, 3 of its 12 cases fail, and without the check of offers, 1 in pairs.
