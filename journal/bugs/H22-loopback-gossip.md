# H22: loopback addresses were used on other machines

**Found by.** A language model's independent check of the network.

**Symptom.** A public peer whose seed was 127.0.0.1 was reached by remote phones only through that seed. They were isolated
when it stopped.

**Cause.** A wildcard listener is named by the host at which its neighbor sees it, and receivers used that address unchanged.

**Fix.** The receiver of a shuffle or an introduction from a public peer on another machine replaces a loopback host with
that peer's host. Contacts in other messages are not translated.

**Test.** `tests/protocol/test_last_public_peer.py`.

**Cost.** None.
