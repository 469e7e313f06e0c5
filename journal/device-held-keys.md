# Device-held keys

## Problem

The authority made every private key, so each one crossed the network and existed on a second machine.

## Where the key lives

1. **A separate key argument** for `Peer`, the trainers and every command. A renewal would replace two files, and a crash
   between them would leave a key and a certificate that do not match.
2. **An install step that writes the released credentials format.** Chosen. Nothing that reads credentials changes, and a
   renewal is one rename, after a handshake has proved that the key matches. It needs only `ssl`, so it runs on a phone.

Neither can use a key that stays in secure hardware, because `ssl` loads keys only from files.

## What the authority takes from a request

Only the public key, after checking the signature. A request could ask for any name, or to be an authority.

A device may keep its key across renewals. If a stolen, revoked key were enrolled again under a new name, the thief could
read the new certificate from any handshake and rejoin. So the authority records each key's device and refuses another name.
The same record tells a retried enrollment, which is allowed, from a second device that wants a name in use.
